package ringwatch.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;

final class LegsInPlaceTest {
    private final SplittableRandom random = new SplittableRandom(1);

    /** With so few keys, some legs have the same at both ends. */
    private final Keys keys = new Keys(1, 4, 2);

    @Test
    void packedEventsGiveTheLegsThatTheirTransfersDo() {
        var live =
                Stream.generate(() -> transfer(random.nextBoolean())).limit(500).toList();
        var past = Stream.generate(() -> transfer(false))
                .limit(500)
                .<Event>map(Event.History::new)
                .toList();
        var account = new Event.Account(Name.of("A1"), null, null, "DE");

        for (var events :
                List.of(packed(live), Events.packed(past), Events.packed(List.of(account, past.getFirst())))) {
            var saved = SavedEvents.of(7, events);

            assertThat(legsOf(saved)).isEqualTo(legsOf(List.copyOf(saved)));
        }
        assertThat(legsOf(SavedEvents.of(7, packed(live)))).hasSizeBetween(100, 450);
        assertThat(legsOf(SavedEvents.of(7, Events.packed(List.of(account))))).isEmpty();
    }

    private List<List<Long>> legsOf(List<Saved> events) {
        var legs = new ArrayList<List<Long>>();
        SavedEvents.forEachLeg(
                events,
                keys,
                (id, _, _) -> id != 0,
                (position, id, payer, payee, amount, time) ->
                        legs.add(List.of(position, id, payer, payee, amount, time)));
        return legs;
    }

    private Transfer transfer(boolean needsStamp) {
        return new Transfer(
                Name.of("T" + random.nextLong()),
                Name.of("A" + random.nextInt(6)),
                Name.of("A" + random.nextInt(6)),
                1 + (random.nextLong(Transfer.MAX_AMOUNT_MINOR) >> random.nextInt(60)),
                needsStamp ? 0 : random.nextLong(Transfer.MAX_TIME_MICROS) >> random.nextInt(50),
                needsStamp,
                random.nextBoolean() ? "DE" : null);
    }

    private Events packed(List<Transfer> transfers) {
        var bytes = new Proposal.Transfers(new BatchId(1, 1), transfers).packed();
        var batches = new LiveBatches(bytes);
        batches.nextBatch();
        return new Events.Live(
                bytes,
                IntStream.generate(batches::passTransfer)
                        .limit(transfers.size())
                        .toArray(),
                random.longs(transfers.size(), 1, 1_000_000).toArray());
    }
}
