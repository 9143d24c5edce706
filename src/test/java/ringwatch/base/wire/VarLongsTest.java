package ringwatch.base.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.esotericsoftware.kryo.KryoException;
import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Stored files and earlier releases have Kryo's bytes, so those are the measure. */
class VarLongsTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final long[] values = IntStream.range(0, Long.SIZE)
            .boxed()
            .flatMapToLong(bit -> LongStream.of((1L << bit) - 1, 1L << bit, -(1L << bit), random.nextLong() >>> bit))
            .toArray();

    @Test
    void numbersOfEveryLengthHaveKryosBytesAnywhereInABuffer() {
        for (int firstBytes = 1; firstBytes < 40; firstBytes++) {
            var ours = new Output(firstBytes, -1);
            var kryos = new Output(firstBytes, -1);
            for (long value : values) {
                VarLongs.write(ours, value);
                VarLongs.writeSigned(ours, value);
                kryos.writeVarLong(value, true);
                kryos.writeVarLong(value, false);
            }
            assertThat(ours.toBytes()).isEqualTo(kryos.toBytes());
        }
    }

    @Test
    void whatFollowsANumberDoesNotChangeIt() {
        for (long value : values) {
            for (int following = 0; following < 12; following++) {
                var out = new Output(32);
                out.writeVarLong(value, true);
                out.writeVarLong(value, false);
                random.ints(following).forEach(out::writeByte);
                var in = new Input(out.toBytes());

                assertThat(VarLongs.read(in)).isEqualTo(value);
                assertThat(VarLongs.readSigned(in)).isEqualTo(value);
                assertThat(in.limit() - in.position()).isEqualTo(following);
            }
        }
    }

    @Test
    void noNumberIsReadPastTheEndOfItsInput() {
        var bytes = new byte[16];
        Arrays.fill(bytes, (byte) -1);

        assertThatThrownBy(() -> VarLongs.read(new Input(bytes, 0, 8))).isInstanceOf(KryoException.class);
    }
}
