package ringwatch.tools.dataset;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.util.regex.Pattern;
import ringwatch.base.input.BadInput;

/** Refuses a file whose rows have become part of the header or of another row, since their line ends are not seen as such. */
final class UnseenLineEnds {
    private static final Pattern UNICODES_LINE_END = Pattern.compile("[\\x1E\\x85\\u2028\\u2029]");
    private static final Pattern ANY_CONTROL_INSIDE = Pattern.compile("(?s)[\\p{Cc}\\v&&[^\\t\\r\\n]](?=.)");

    /** As in Latin-1 text whose lines end in NEL. */
    private static final Pattern UNDECODABLE_ENDS = Pattern.compile("(?s)[^\\uFFFD]*\\uFFFD.+\\uFFFD");

    private static final int LITTLE_ENDIAN_MARK = 0xFFFE;
    private static final int BIG_ENDIAN_MARK = 0xFEFF;

    private UnseenLineEnds() {}

    /** A header {@code isAlone} if no line follows it. Above rows, one such line end may be a break in a long name. */
    static void requireNoneInHeader(DataFile file, Header header, boolean isAlone) {
        var text = String.join(" ", header.names());
        var cause = (isAlone
                        ? ANY_CONTROL_INSIDE.matcher(text).results()
                        : UNICODES_LINE_END.matcher(text).results().skip(1))
                .findFirst()
                .map(end ->
                        "U+%04X, which ends no line here".formatted(end.group().codePointAt(0)))
                .orElse(isAlone && UNDECODABLE_ENDS.matcher(text).matches() ? "bytes that are not UTF-8" : "");
        if (!cause.isEmpty()) {
            throw new BadInput(file.at(header.line()) + "the header holds " + cause
                    + ", so rows may be taken for names of columns. End each line with LF or CR LF");
        }
    }

    /**
     * UTF-16 makes one character of every two bytes of UTF-8 that are appended, line ends too. So a file in UTF-16 must not end
     * in characters whose bytes spell a line end and a row. One that ends in a line end of its own never does.
     */
    static void requireNothingAppended(DataFile file, Header header) throws IOException {
        try (var in = new BufferedInputStream(file.copy().open())) {
            int mark = in.read() << Byte.SIZE | in.read();
            if (mark != LITTLE_ENDIAN_MARK && mark != BIG_ENDIAN_MARK) {
                return;
            }
            boolean hasLineEnd = false;
            long cells = 1;
            for (var unit = in.readNBytes(2); unit.length > 0; unit = in.readNBytes(2)) {
                boolean isText = isText(unit[0]) && isText(unit[unit.length - 1]);
                for (byte b : unit) {
                    hasLineEnd = isText && (hasLineEnd || isLineEnd(b));
                    cells = isText ? cells + (b == header.separator() ? 1 : 0) : 1;
                }
            }
            if (hasLineEnd && cells >= header.namedWidth()) {
                throw new BadInput(
                        file.path() + " is UTF-16, but rows in UTF-8 seem to follow. Save the whole file as UTF-8."
                                + " If it is all UTF-16, end its last line");
            }
        }
    }

    private static boolean isText(byte b) {
        return Byte.toUnsignedInt(b) >= ' ' || b == '\t' || isLineEnd(b);
    }

    private static boolean isLineEnd(byte b) {
        return b == '\n' || b == '\r';
    }
}
