package ringwatch.pipeline.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Flag;
import ringwatch.pipeline.check.Turns;
import ringwatch.pipeline.check.mule.filter.FilterFiles;
import ringwatch.store.MemoryDisk;

/** The neighbours of SUSPECT are being read for its flag, when that flag or another mule comes to need them. */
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

    private static void assertNearAfterAnyRound(Consumer<MuleStory> change, String... payees) {
        for (int rounds = 0; rounds < ROUNDS; rounds++) {
            for (boolean restarts : List.of(false, true)) {
                var story = new Story(rounds, restarts);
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

        Story(int rounds, boolean restarts) {
            restart();
            for (int i = 0; i < HOLDERS; i++) {
                share("S" + i, "device:kiosk");
            }
            share("SUSPECT", "device:kiosk");
            List.of("S99", "KIN").forEach(account -> share(account, "phone:kin"));
            List.of("PAID", "KIN-OF-PAID").forEach(account -> share(account, "phone:paid"));
            pay("S99", "FRIEND");
            pay("SUSPECT", "PAID");
            flag("M", Flag.MULE);
            graph.settle();

            check.prepare(names("SUSPECT"));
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
                    new MuleCheck(
                            graph.keys(), graph.edges(), graph.facts(), () -> graph, LIMITS, files, Turns.UNCOUNTED),
                    List.of());
        }
    }
}
