package ringwatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.NoSuchElementException;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;

class TransferCacheTest {
    private static final int SHARD = 3;

    private final MemoryFacts facts = new MemoryFacts();
    private final TransferCache cache = new TransferCache(facts, 16);

    @Test
    void transferThatWasReadTwiceOutlastsAnyNumberThatAreReadOnce() {
        LongStream.range(1, 1000).forEach(this::store);
        read(7);
        read(7);

        LongStream.range(8, 1000).forEach(this::read);
        facts.drop(SHARD);

        read(7);
        assertThatThrownBy(() -> read(8)).isInstanceOf(NoSuchElementException.class);
    }

    @Test
    void givesEachPositionItsOwnTransfer() {
        LongStream.range(1, 50).forEach(this::store);

        new SplittableRandom(1).longs(5000, 1, 50).forEach(this::read);
    }

    @Test
    void missingTransferIsNotRemembered() {
        assertThatThrownBy(() -> read(5)).isInstanceOf(NoSuchElementException.class);

        store(5);

        read(5);
    }

    private void store(long position) {
        facts.write(Transfers.factsOf(SHARD, position, new Event.History(transfer(position))));
    }

    private void read(long position) {
        assertThat(cache.at(SHARD, position)).isEqualTo(transfer(position));
    }

    private static Transfer transfer(long position) {
        return new Transfer(Name.of("T" + position), Name.of("A"), Name.of("B"), position, position, false, null);
    }
}
