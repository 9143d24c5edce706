package ringwatch.serve.iso;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.stream.Stream;

/** Files that were joined may each have a byte order mark, and the parser takes only the first. This makes spaces of the others. */
final class JoinedFiles extends InputStream {
    private static final int LOOK_AHEAD_BYTES = 8;

    /** A mark before a tag, in one encoding. Before an end tag or a CDATA section it is part of a value. */
    private record Spelling(byte[] markedTag, byte[] spaces, byte[] slash, byte[] bang) {
        static Spelling in(Charset charset) {
            var spaces = " ".repeat("\ufeff".getBytes(charset).length / " ".getBytes(charset).length);
            return new Spelling(
                    "\ufeff<".getBytes(charset),
                    spaces.getBytes(charset),
                    "/".getBytes(charset),
                    "!".getBytes(charset));
        }

        boolean beginsFileAt(byte[] bytes, int at) {
            int next = at + markedTag.length;
            return bytes[at] == markedTag[0]
                    && next + slash.length <= bytes.length
                    && has(bytes, at, markedTag)
                    && !has(bytes, next, slash)
                    && !has(bytes, next, bang);
        }
    }

    private final PushbackInputStream in;
    private Spelling spelling = Spelling.in(UTF_8);
    private long offsetInFile;

    JoinedFiles(InputStream in) {
        this.in = new PushbackInputStream(in, LOOK_AHEAD_BYTES);
    }

    @Override
    public int read() throws IOException {
        var one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    /** It reads a little further than asked, to see a mark that lies across the end. */
    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        var bytes = in.readNBytes(length + LOOK_AHEAD_BYTES);
        if (offsetInFile == 0) {
            spelling = Spelling.in(charsetOf(bytes));
        }
        for (int i = offsetInFile == 0 ? 1 : 0; i < bytes.length; i++) {
            if (spelling.beginsFileAt(bytes, i) && (offsetInFile + i) % spelling.slash.length == 0) {
                System.arraycopy(spelling.spaces, 0, bytes, i, spelling.spaces.length);
            }
        }
        int given = Math.min(length, bytes.length);
        System.arraycopy(bytes, 0, into, offset, given);
        in.unread(bytes, given, bytes.length - given);
        offsetInFile += given;
        return bytes.length == 0 ? -1 : given;
    }

    private static Charset charsetOf(byte[] bytes) {
        return Stream.of(UTF_16BE, UTF_16LE)
                .filter(wide -> has(bytes, 0, "\ufeff".getBytes(wide)) || has(bytes, 0, "<".getBytes(wide)))
                .findFirst()
                .orElse(UTF_8);
    }

    private static boolean has(byte[] bytes, int at, byte[] part) {
        return at + part.length <= bytes.length && Arrays.equals(bytes, at, at + part.length, part, 0, part.length);
    }
}
