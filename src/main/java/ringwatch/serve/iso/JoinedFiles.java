package ringwatch.serve.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.Arrays;

/** Files that were joined may each have a byte order mark, and the parser takes only the first. This makes spaces of the others. */
final class JoinedFiles extends InputStream {
    private static final byte[] MARKED_START = "\ufeff<?xml".getBytes(UTF_8);
    private static final int MARK_BYTES = 3;

    private final PushbackInputStream in;
    private boolean hasBegun;

    JoinedFiles(InputStream in) {
        this.in = new PushbackInputStream(in, MARKED_START.length);
    }

    @Override
    public int read() throws IOException {
        var one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    /** It reads a little further than asked, to see a mark that lies across the end. */
    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        var bytes = in.readNBytes(length + MARKED_START.length);
        for (int i = hasBegun ? 0 : 1; i + MARKED_START.length <= bytes.length; i++) {
            if (bytes[i] == MARKED_START[0]
                    && Arrays.equals(bytes, i, i + MARKED_START.length, MARKED_START, 0, MARKED_START.length)) {
                Arrays.fill(bytes, i, i + MARK_BYTES, (byte) ' ');
            }
        }
        int given = Math.min(length, bytes.length);
        System.arraycopy(bytes, 0, into, offset, given);
        in.unread(bytes, given, bytes.length - given);
        hasBegun |= given > 0;
        return bytes.length == 0 ? -1 : given;
    }
}
