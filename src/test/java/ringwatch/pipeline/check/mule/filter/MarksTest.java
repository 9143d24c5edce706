package ringwatch.pipeline.check.mule.filter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MarksTest {
    private static final int MIB = 1 << 20;

    /** As on the least heap. */
    private static final Thresholds LIMITS =
            new Thresholds(100, 10_000, 200, 100, 64, 64, 0, 10, 16 * MIB, 2, 17, 93L * MIB);

    private static final long ROOM = 20L * MIB;

    private final Marks marks = new Marks(LIMITS, 5, () -> ROOM, Marks.Image.EMPTY);

    @Test
    void twoMillionKeysLetHardlyAWrongOneThrough() {
        LongStream.range(0, 2_000_000).forEach(marks::add);

        assertThat(wrongInAMillion()).isLessThan(10);
    }

    @Test
    void outOfRoomItKeepsEveryKeyAndItsSize() {
        LongStream.range(0, 4_000_000).forEach(marks::add);

        assertThat(LongStream.range(0, 4_000_000).allMatch(marks::mayHave)).isTrue();
        assertThat(marks.bytes()).isLessThanOrEqualTo(ROOM);
        assertThat(wrongInAMillion()).isLessThan(1_000);
    }

    @Test
    void anImageStaysAsItWasTaken() {
        LongStream.range(0, 1_000).forEach(marks::add);
        var copy = new Marks(LIMITS, 5, () -> ROOM, marks.image());

        marks.add(-1);
        copy.add(-2);

        assertThat(LongStream.range(0, 1_000).allMatch(copy::mayHave)).isTrue();
        assertThat(copy.mayHave(-1)).isFalse();
        assertThat(marks.mayHave(-2)).isFalse();
    }

    private long wrongInAMillion() {
        return LongStream.range(-1_000_000, 0).filter(marks::mayHave).count();
    }
}
