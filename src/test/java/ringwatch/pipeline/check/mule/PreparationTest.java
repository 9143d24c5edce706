package ringwatch.pipeline.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.pipeline.check.Turns;
import ringwatch.pipeline.check.mule.filter.FilterFiles;
import ringwatch.store.MemoryDisk;

/** The neighbours that a flag or a link would bring are being read, when that or another mule comes to need them. */
final class PreparationTest {
    private static final int HOLDERS = 300;
    private static final int ROUNDS = 16;

    @Test
    void theFlagMayComeAtAnyMoment() {
        assertNearAfterAnyRound(story -> story.flag("SUSPECT", Flag.MULE), "FRIEND", "KIN", "KIN-OF-PAID", "LATE");
    }

    @Test
    void anotherMuleMayHaveTheSameCustomer() {
        assertNearAfterAnyRound(story -> story.own("M", "owner of SUSPECT"), "FRIEND", "KIN");
    }

    @Test
    void anotherMuleMayHoldTheSameIdentifier() {
        assertNearAfterAnyRound(story -> story.share("M", "device:kiosk"), "FRIEND", "KIN");
    }

    @Test
    void anotherMuleMayShareAnIdentifierWithOneHolder() {
        assertNearAfterAnyRound(story -> story.share("M", "phone:kin"), "FRIEND", "S0");
    }

    @Test
    void anotherMuleMayPayANeighbour() {
        assertNearAfterAnyRound(story -> story.pay("M", "PAID"), "KIN-OF-PAID");
        assertNearAfterAnyRound(story -> story.pay("M", "S99"), "KIN", "S0");
    }

    @Test
    void aMulesNewIdentifierMayComeAtAnyMoment() {
        var given = new Event.Identifier(Name.of("owner of M"), Name.of("device:kiosk"), false);
        assertNearAfterAnyRound(given, story -> story.graph.save(given), "FRIEND", "KIN", "S0");
    }

    @Test
    void aMulesNewCustomerMayComeAtAnyMoment() {
        var row = new Event.Account(Name.of("M"), Name.of("owner of SUSPECT"), null, null);
        assertNearAfterAnyRound(row, story -> story.graph.save(row), "FRIEND", "KIN", "SUSPECT");
    }

    @Test
    void aLinkThatIsNeverSavedMakesNobodyNear() {
        var story = new Story(new Event.Identifier(Name.of("owner of M"), Name.of("device:kiosk"), false), 0, false);
        story.graph.settle();

        for (var payee : List.of("FRIEND", "KIN", "S0")) {
            assertThat(story.judge(story.pay("PAYER-OF-" + payee, payee))).isEmpty();
        }
    }

    /** Once any flag has been removed, a filter that grows much is built anew. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void whatWasReadIsNotLostToANewFilter(boolean isFlag) {
        Event coming = isFlag
                ? new Event.Flagged(Name.of("SUSPECT"), Flag.MULE, false)
                : new Event.Identifier(Name.of("owner of M"), Name.of("device:kiosk"), false);
        var story = new Story(new Event.Flagged(Name.of("FORMER"), Flag.MULE, false), ROUNDS, false);
        story.flag("FORMER", Flag.MULE);
        story.graph.save(new Event.Flagged(Name.of("FORMER"), Flag.MULE, true));
        story.graph.settle();

        story.check.prepare(List.of(coming));
        for (int notice = 0; notice < 2 * MuleStory.LIMITS.idleNotices(); notice++) {
            story.pay("A", "B");
            story.graph.settle();
        }
        story.graph.save(coming);
        var near = story.pay("A", "FRIEND");
        story.graph.announce();
        var verdicts = new ArrayList<Optional<Evidence>>();
        story.check.judge(near, story.graph.reads(), verdicts::add);
        for (int round = 0; round < ROUNDS; round++) {
            story.graph.reads().runRound();
        }

        assertThat(verdicts)
                .as("with no reading for the filter")
                .singleElement()
                .matches(Optional::isPresent);
    }

    private static void assertNearAfterAnyRound(Consumer<MuleStory> change, String... payees) {
        assertNearAfterAnyRound(new Event.Flagged(Name.of("SUSPECT"), Flag.MULE, false), change, payees);
    }

    private static void assertNearAfterAnyRound(Event prepared, Consumer<MuleStory> change, String... payees) {
        for (int rounds = 0; rounds < ROUNDS; rounds++) {
            for (boolean restarts : List.of(false, true)) {
                var story = new Story(prepared, rounds, restarts);
                change.accept(story);
                for (var payee : payees) {
                    assertThat(story.judge(story.pay("PAYER-OF-" + payee, payee)))
                            .as("%s after %d rounds, restarted: %b", payee, rounds, restarts)
                            .isPresent();
                }
            }
        }
    }

    private static final class Story extends MuleStory {
        private final MemoryDisk disk = new MemoryDisk();

        Story(Event prepared, int rounds, boolean restarts) {
            restart();
            for (int i = 0; i < HOLDERS; i++) {
                share("S" + i, "device:kiosk");
            }
            share("SUSPECT", "device:kiosk");
            List.of("S99", "KIN").forEach(account -> share(account, "phone:kin"));
            List.of("PAID", "KIN-OF-PAID").forEach(account -> share(account, "phone:paid"));
            pay("S99", "FRIEND");
            pay("SUSPECT", "PAID");
            own("M", "owner of M");
            flag("M", Flag.MULE);
            graph.settle();

            check.prepare(List.of(prepared));
            for (int i = 0; i < rounds; i++) {
                graph.background().runRound();
            }
            pay("SUSPECT", "LATE");
            graph.announce();
            if (restarts) {
                check.save();
                restart();
            }
        }

        private void restart() {
            graph.stop(check);
            var files = Optional.of(new FilterFiles(disk, "cluster"));
            check = graph.restart(
                    MuleChecks.alone(
                            graph.keys(), graph.edges(), graph.facts(), () -> graph, LIMITS, files, Turns.UNCOUNTED),
                    List.of());
        }
    }
}
