package ringwatch.tools.dataset;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import ringwatch.base.input.BadInput;
import ringwatch.tools.dataset.CsvLines.Line;

/** Finds rows that have become part of the header or of another row, since no line end was seen before them. Each method gives the cause. */
final class UnseenLineEnds {
    private static final String CURE = ". End each line with LF or CR LF";
    private static final Pattern OTHER_LINE_END = Pattern.compile("[\\p{Cc}\\v&&[^\\t\\r\\n]]");
    private static final Pattern UNICODES_LINE_END = Pattern.compile("[\\x1E\\x85\\u2028\\u2029]");

    /** A name may well end in a dot or a bracket. */
    private static final Pattern SIGN = Pattern.compile("[\\p{S}\\p{Po}&&[^.]]");

    /** As in Latin-1 text whose lines end in NEL. */
    private static final Pattern UNDECODABLE_ENDS = Pattern.compile("(?s)[^\\uFFFD]*\\uFFFD.+\\uFFFD");

    /** The bytes of a few Chinese characters may look like a short row by chance. */
    private static final Pattern NUMBERED_NAME = Pattern.compile("[ -~]{0,64}\\d\\d[ -~]*");

    private UnseenLineEnds() {}

    /** One such line end may be a break in a long name. Rows bring more, or their values. */
    static Optional<String> inHeader(Header header) {
        var ends = UNICODES_LINE_END
                .matcher(String.join("", header.names()))
                .results()
                .toList();
        return ends.isEmpty() || (ends.size() == 1 && valueAmong(header).isEmpty())
                ? Optional.empty()
                : Optional.of(holds(ends.getFirst().group()));
    }

    /** For a header with no line below it. That is sound for a day with nothing to report. */
    static Optional<String> inLoneHeader(Header header) {
        var text = String.join(" ", otherNames(header));
        return OTHER_LINE_END
                .matcher(text)
                .results()
                .filter(end -> end.end() < text.length())
                .findFirst()
                .map(end -> holds(end.group()))
                .or(() -> valueAmong(header)
                        .map(value -> "the file has no row, and its header holds \"" + BadInput.shown(value)
                                + "\", which may be a row's value" + CURE))
                .or(() -> Optional.of("the file has no row, and its header holds bytes that are not UTF-8,"
                                + " which may end lines" + CURE)
                        .filter(_ -> UNDECODABLE_ENDS.matcher(text).matches()))
                .or(() -> endOfRowsIn(header).map(UnseenLineEnds::holds));
    }

    /** Its last character, if that is a sign which cuts it into rows of one width. */
    private static Optional<String> endOfRowsIn(Header header) {
        var separator = String.valueOf(header.separator());
        var text = String.join(separator, header.names());
        var end = text.substring(text.length() - 1);
        var rows = Stream.of(text.split(Pattern.quote(end), 0))
                .map(row -> row.split(Pattern.quote(separator), -1))
                .toList();
        return Optional.of(end)
                .filter(SIGN.asMatchPredicate())
                .filter(_ -> rows.size() > 1
                        && rows.stream().allMatch(row -> row.length == rows.getFirst().length && !row[0].isBlank()));
    }

    /** UTF-16 makes one character beyond Latin-1 of every two bytes of UTF-8 that are appended, line ends too. */
    static Optional<String> inRow(Header header, String[] cells) {
        var last = cells[cells.length - 1];
        int start = last.length();
        while (start > 0 && last.charAt(start - 1) > 0xFF) {
            start--;
        }
        var tail = last.substring(start);
        boolean hidesRows = !tail.isEmpty()
                && Stream.of(UTF_16LE, UTF_16BE)
                        .flatMap(order -> new String(tail.getBytes(order), ISO_8859_1).lines())
                        .anyMatch(line -> isRow(header, line));
        return hidesRows
                ? Optional.of("rows in UTF-8 seem to follow this one, which is in UTF-16. Save the whole file as UTF-8")
                : Optional.empty();
    }

    /** An odd byte at the file's end is lost, and U+FFFD stands for it. */
    private static boolean isRow(Header header, String text) {
        var cells = text.replaceFirst("[\\xFD\\xFF]{2}$", "")
                .replace("\"", "")
                .split(Pattern.quote(String.valueOf(header.separator())), -1);
        var line = new Line(0, cells, false, null);
        return cells.length >= header.namedWidth()
                && (header.findsValueIn(line)
                        || (header.namedWidth() > 1
                                && NUMBERED_NAME
                                        .matcher(header.sources().getFirst().read(line, ":"))
                                        .matches()));
    }

    /** Payer and payee may each have a column of one name. */
    private static Optional<String> valueAmong(Header header) {
        var names = otherNames(header);
        var telling = header.kind().tellingValue().asMatchPredicate();
        return names.stream()
                .filter(name -> Layout.isNumber(name)
                        || Collections.frequency(names, name) > 2
                        || (header.hasTellingColumn() && header.kind() != FileKind.HIGH_RISK && telling.test(name)))
                .findFirst();
    }

    private static List<String> otherNames(Header header) {
        return header.otherPlaces().stream()
                .map(place -> header.names().get(place).strip())
                .toList();
    }

    private static String holds(String end) {
        return "the header holds U+%04X, which ends no line here, so rows may be taken for names of columns%s"
                .formatted(end.codePointAt(0), CURE);
    }
}
