package ringwatch.base.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.esotericsoftware.kryo.io.Output;
import org.junit.jupiter.api.Test;

class EncoderTest {
    @Test
    void writerMayEncodeSomethingElseOnItsWay() {
        var _ = encode(9, 9, 9, 9);

        var outer = Encoder.encode((byte) 1, (out, first) -> {
            out.writeByte(first);
            out.writeBytes(encode(2, 3));
            out.writeByte(4);
        });

        assertThat(outer).containsExactly(1, 2, 3, 4);
    }

    @Test
    void resultsShareNothingWithLaterOnesOrWithAFailedOne() {
        var first = encode(1, 2);
        assertThatThrownBy(() -> Encoder.encode(7, (out, value) -> {
                    out.writeByte(value);
                    throw new IllegalStateException();
                }))
                .isInstanceOf(IllegalStateException.class);

        assertThat(encode(3)).containsExactly(3);
        assertThat(first).containsExactly(1, 2);
    }

    private static byte[] encode(int... values) {
        var bytes = new byte[values.length];
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = (byte) values[i];
        }
        return Encoder.encode(bytes, Output::writeBytes);
    }
}
