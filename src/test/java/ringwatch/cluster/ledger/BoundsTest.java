package ringwatch.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.base.wire.Codec;
import ringwatch.base.wire.Formats;

/** What every node holds on its heap has a limit, with a refusal that names it. */
class BoundsTest {
    private static final int OF_A_BANK = 50_000;

    private Ledger ledger = new Ledger(LedgerState.first(Clusters.of(5, Formats.NEWEST)));

    @Test
    void aBankFlagsOnlySoManyMulesUntilTheStaffClearSome() {
        grant(token("north", Grant.Role.BANK), token("south", Grant.Role.BANK), token("ada", Grant.Role.ADMIN));
        assertThat(flag("north", "north", 0, OF_A_BANK)).isEmpty();
        var codec = Codec.of(LedgerState.class);
        ledger = new Ledger(codec.decode(codec.encode(ledger.state())));

        assertThat(flag("north", "north", OF_A_BANK, 1).orElse("")).contains("at most 50,000");

        assertThat(flag("north", "north", 7, 1)).as("a repeat").isEmpty();
        assertThat(flag("south", "south", 0, 1)).isEmpty();
        assertThat(flag("ada", "north", OF_A_BANK + 5, 1)).isEmpty();
        offer("ada", List.of(new Event.Flagged(Name.of("north3"), Flag.MULE, true)));
        assertThat(flag("north", "north", OF_A_BANK, 2)).isPresent();
        assertThat(flag("north", "north", OF_A_BANK, 1)).isEmpty();
    }

    @Test
    void eachBankBehindASwitchHasItsOwnLimitAndAllHaveOneTogether() {
        grant(token("switch", Grant.Role.SWITCH));
        IntStream.range(0, 5)
                .forEach(bank -> assertThat(flag("switch", "bank" + bank + "-", 0, OF_A_BANK))
                        .isEmpty());

        assertThat(flag("switch", "last", 0, 1).orElse("")).contains("at most 250,000");
    }

    @Test
    void aFurtherTokenWaitsForRoom() {
        var config = Clusters.of(5, Formats.NEWEST);
        var first = LedgerState.first(config);
        for (int i = 0; i < 10_000; i++) {
            first = first.restoredInto(config, token("old" + i, Grant.Role.ANALYST));
        }
        ledger = new Ledger(first);
        grant();
        List<Event> further = List.of(new Event.TokenGranted(token("new", Grant.Role.BANK)));

        assertThat(offer(null, further).orElse("")).contains("at most 10,000 tokens");

        offer(null, List.of(new Event.TokenRevoked("old7")));
        assertThat(offer(null, further)).isEmpty();
    }

    private static Grant token(String name, Grant.Role role) {
        return new Grant(name, name, role);
    }

    private void grant(Grant... tokens) {
        offer(null, Stream.of(tokens).<Event>map(Event.TokenGranted::new).toList());
    }

    private Optional<String> flag(String sender, String bank, int from, int count) {
        var flags = IntStream.range(from, from + count)
                .<Event>mapToObj(i -> new Event.Flagged(Name.of(bank + i), Flag.MULE, false))
                .toList();
        return offer(
                sender, flags, new Precondition.Thing.Row(new Event.Account(Name.of(bank + from), null, bank, null)));
    }

    /** Gives the objection, if it was not saved. */
    private Optional<String> offer(@Nullable String sender, List<Event> events, Precondition.Thing... reads) {
        long before = ledger.lastPosition();
        var premise = Precondition.at(before, reads);
        var objection = ledger.amendments().objectionTo(new Events.Plain(events), null, sender, premise);
        var batch = new Proposal.Batch(new BatchId(7 + ledger.index(), 1), null, events);
        var amended = new Proposal.Amended(batch, new Permit(1, Long.MAX_VALUE, sender, "folder"), premise);
        var notice = new Proposal.Notice(ledger.announcedThrough(), before, new long[0]);
        ledger.apply(new Envelope.Opened(Formats.NEWEST, ledger.index() + 1, 1, 1, List.of(notice, amended), 0));
        assertThat(ledger.lastPosition() - before).isEqualTo(objection.isPresent() ? 0 : events.size());
        return objection;
    }
}
