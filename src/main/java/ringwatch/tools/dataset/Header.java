package ringwatch.tools.dataset;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.input.BadInput;

/**
 * A line of a CSV file, read as the names of its columns.
 *
 * @param names as they are written
 * @param sources one for each of the kind's columns
 */
public record Header(FileKind kind, long line, char separator, List<String> names, List<Source> sources) {
    /** What a spreadsheet writes beside a pivot table's filter. */
    private static final List<String> PIVOT_FILTERS = List.of("(All)", "(Multiple Items)");

    /** Whether the writer put spaces around cells. */
    boolean padded() {
        return names.stream().anyMatch(name -> !name.equals(name.strip()));
    }

    /** Cells after the last named one may be left out, but must be empty. */
    int namedWidth() {
        int width = names.size();
        while (names.get(width - 1).isBlank()) {
            width--;
        }
        return width;
    }

    boolean has(String given) {
        return !Source.of(given, normal(names)).equals(Source.NONE);
    }

    /** Where each of the columns comes from that the first releases knew. */
    public String places() {
        return kind.columns().stream()
                .filter(column -> !kind.isRecent(column))
                .map(this::sourceOf)
                .toList()
                .toString();
    }

    Source sourceOf(String column) {
        int index = kind.columns().indexOf(column);
        return index < 0 ? Source.NONE : sources.get(index);
    }

    /** Whether the column is read from anything but a header of its own name. */
    boolean isPicked(String column) {
        var source = sourceOf(column);
        return source.pieces().size() != source.cells().size()
                || source.cells().stream().anyMatch(cell -> !spells(names.get(cell.place()), normal(column)));
    }

    /** Those that nothing is read from, unless a mapping has taken their place. Some that have no name may follow the last named one. */
    List<Integer> otherPlaces(int unnamedColumns) {
        var read = cells().map(Source.Cell::place).toList();
        var replaced = normal(kind.columns().stream()
                .filter(column -> !sourceOf(column).equals(Source.NONE))
                .toList());
        return IntStream.range(0, namedWidth() + unnamedColumns)
                .filter(place -> !read.contains(place) && !replaced.contains(normal(names.get(place))))
                .boxed()
                .toList();
    }

    /** Those that an option means by a name or by {@code #3}, either perhaps after {@code history.csv:} or the like. */
    List<Integer> placesOf(String reference) {
        var ofFile = kind.fileName() + ":";
        var name = normal(reference.startsWith(ofFile) ? reference.substring(ofFile.length()) : reference);
        return IntStream.range(0, names.size())
                .filter(place -> name.equals("#" + (place + 1)) || (!name.isEmpty() && spells(names.get(place), name)))
                .boxed()
                .toList();
    }

    List<Integer> placesOf(Set<String> references) {
        return references.stream().flatMap(it -> placesOf(it).stream()).toList();
    }

    boolean hasOwnNameAt(int place) {
        return normal(kind.columns()).contains(normal(names.get(place)));
    }

    /** Its name, or its place if that does not tell it from the others. */
    String referenceTo(int place) {
        return placesOf(names.get(place)).equals(List.of(place)) ? names.get(place) : "#" + (place + 1);
    }

    /** Without those of the {@linkplain FileKind#isRecent recent} columns that the user has ignored. */
    Header ignoring(Set<String> references) {
        var ignored = placesOf(references);
        var left = kind.columns().stream()
                .map(column -> kind.isRecent(column)
                                && !isPicked(column)
                                && sourceOf(column).cells().stream().anyMatch(cell -> ignored.contains(cell.place()))
                        ? Source.NONE
                        : sourceOf(column))
                .toList();
        return new Header(kind, line, separator, names, left);
    }

    static Header of(CsvLines.Line line, char separator, FileKind kind, Map<String, String> mapping) {
        var names = normal(List.of(line.cells()));
        var mapped = kind.columns().stream()
                .map(column -> mapping.containsKey(column) ? Source.of(mapping.get(column), names) : Source.NONE)
                .toList();
        var taken = mapped.stream()
                .flatMap(source -> source.cells().stream())
                .map(Source.Cell::place)
                .toList();
        var sources = new ArrayList<>(mapped);
        for (int i = 0; i < sources.size(); i++) {
            var column = kind.columns().get(i);
            if (sources.get(i).equals(Source.NONE) && !taken.contains(names.indexOf(normal(column)))) {
                sources.set(i, Source.of(column, names));
            }
        }
        return new Header(kind, line.number(), separator, List.of(line.cells()), List.copyOf(sources));
    }

    /** How many of the kind's columns it names. */
    long known() {
        boolean isFilter =
                names.size() > 1 && PIVOT_FILTERS.contains(names.get(1).strip());
        return isFilter ? 0 : cells().filter(Source.Cell::named).distinct().count();
    }

    boolean isComplete() {
        return missing().isEmpty() && known() > 0;
    }

    /** Whether it names two columns, or half of the required ones. One name alone may be a title's, as in {@code Currency,EUR}. */
    boolean mayStartTable() {
        return known() > 1
                || (known() > 0 && 2 * missing().size() <= kind.required().size());
    }

    /** Whether the line has an amount, a flag, a kind or a country where this header has that column. Prose has not. */
    boolean findsValueIn(CsvLines.Line row) {
        return hasTellingColumn()
                && kind.tellingValue().matcher(telling().read(row, ":").strip()).matches();
    }

    boolean hasTellingColumn() {
        return kind != FileKind.ACCOUNTS
                && kind != FileKind.IDS
                && !telling().cells().isEmpty();
    }

    private Source telling() {
        return sourceOf(kind.tellingColumn());
    }

    boolean isSameAs(CsvLines.Line row) {
        return normal(List.of(row.cells())).equals(normal(names));
    }

    Stream<Source.Cell> cells() {
        return sources.stream().flatMap(source -> source.cells().stream());
    }

    List<String> missing() {
        return kind.required().stream()
                .filter(column -> sourceOf(column).equals(Source.NONE))
                .toList();
    }

    void requireEachOnce(DataFile file) {
        var normal = normal(names);
        cells().filter(Source.Cell::named).map(Source.Cell::place).forEach(place -> {
            int last = normal.lastIndexOf(normal.get(place));
            if (last != place) {
                throw new BadInput(file.at(line) + "two columns are named " + BadInput.shown(names.get(place))
                        + ". Pick each by its place, as in --column COLUMN=#" + (place + 1) + " or COLUMN=#"
                        + (last + 1));
            }
        });
    }

    private static List<String> normal(List<String> names) {
        return names.stream().map(Header::normal).toList();
    }

    /** {@code Payee Country} and {@code payeeCountry} are {@code payee_country}. */
    static String normal(String name) {
        var normal = new StringBuilder(name.length());
        name.chars().filter(c -> !isLayout(c)).forEach(c -> normal.append(Character.toLowerCase((char) c)));
        return normal.toString();
    }

    /** Whether {@link #normal} makes this name of the text. It is asked of every cell, so it gives up at the first difference. */
    static boolean spells(String text, String normal) {
        int matched = 0;
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if (!isLayout(c) && (matched == normal.length() || Character.toLowerCase(c) != normal.charAt(matched++))) {
                return false;
            }
        }
        return matched == normal.length();
    }

    private static boolean isLayout(int c) {
        return c <= ' ' || c == '_' || c == '-' || c == '"' || (c > '~' && (Character.isSpaceChar(c) || c == '\uFEFF'));
    }
}
