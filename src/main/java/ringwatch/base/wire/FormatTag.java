package ringwatch.base.wire;

import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;

/**
 * Three bytes before a value, which name its format: 0x80, 0x00 and the number. No value begins with the first two. As a
 * number or a length they would be a zero with a needless byte, as a text a null, and no flag, kind or constant is 0x80.
 * So values with and without a tag can lie side by side, in a log entry or a table that has no header.
 */
public final class FormatTag {
    private static final byte FIRST = (byte) 0x80;
    private static final byte SECOND = 0;

    private FormatTag() {}

    static void write(Output out, int format) {
        if (format > Formats.LAST_UNTAGGED) {
            out.writeByte(FIRST);
            out.writeByte(SECOND);
            out.writeVarInt(format, true);
        }
    }

    /** Moves past the tag, if there is one, and gives the format of the value that follows. */
    public static int pass(Input in) {
        int at = in.position();
        byte[] bytes = in.getBuffer();
        if (at + 1 >= in.limit() || bytes[at] != FIRST || bytes[at + 1] != SECOND) {
            return Formats.LAST_UNTAGGED;
        }
        in.setPosition(at + 2);
        return in.readVarInt(true);
    }
}
