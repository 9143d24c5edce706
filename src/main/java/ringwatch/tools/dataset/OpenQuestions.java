package ringwatch.tools.dataset;

import java.io.IOException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Currency;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Currencies;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Zones;
import ringwatch.tools.dataset.CsvLines.Line;

/** What a user has yet to say about a file. No row of it, or of its data set, is saved before that. */
final class OpenQuestions {
    private static final int SHOWN_VALUES = 3;
    private static final int MAX_UNSAID_VALUES = 20;
    private static final int SAMPLED_ROWS = 1000;

    private static final Pattern WORD =
            Pattern.compile("(?:\\p{Lu}?\\p{Ll}+|\\p{Lu}+)(?:[+-]\\d\\d?(?::?\\d\\d)?)?|\\p{Sc}");

    /** Between single quotes, a shell and a kept mapping both take this as it is. */
    private static final Pattern QUOTABLE = Pattern.compile("[^'\\\\=\\p{C}\\uFFFD-][^'\\\\=\\p{C}\\uFFFD]{0,79}");

    private final Table table;
    private final Header header;
    private final Meanings meanings;

    /** The first values of each column of which nothing is said, by its place. */
    private final Map<Integer, Set<String>> unknown = new TreeMap<>();

    private final Set<String> unsaidValues = new LinkedHashSet<>();
    private final List<String> others = new ArrayList<>();
    private final Optional<DirectionDoubts> directionDoubts;
    private long rows;

    OpenQuestions(Table table, EventParser parser) throws IOException {
        this.table = table;
        header = table.header();
        meanings = table.dialect().options().meanings();
        var ignored = header.placesOf(meanings.ignoredColumns());
        table.unreadPlaces()
                .filter(place -> !meanings.ignoresOthers() && !ignored.contains(place))
                .forEach(place -> unknown.put(place, new LinkedHashSet<>()));
        directionDoubts = DirectionDoubts.of(
                table,
                table.unreadPlaces()
                        .filter(place -> !unknown.containsKey(place))
                        .toList());
        if (table.kind().hasValues()) {
            askAboutUnit(parser.currency());
            askAboutZone(parser.zone());
        }
        if (needsNextRow()) {
            table.passOverFittingLines(line -> {
                learn(line);
                return needsNextRow();
            });
        }
        directionDoubts.flatMap(DirectionDoubts::question).ifPresent(others::add);
        unknown.entrySet()
                .removeIf(column ->
                        isUnnamed(column.getKey()) && column.getValue().isEmpty());
    }

    /** Throws unless none is open. The message ends in the options that ignore the unknown columns. */
    static void requireNone(Collection<OpenQuestions> files) {
        var lines = files.stream().flatMap(OpenQuestions::lines).collect(Collectors.toCollection(ArrayList::new));
        if (lines.isEmpty()) {
            return;
        }
        var unknown = files.stream().filter(file -> !file.unknown.isEmpty()).toList();
        if (!unknown.isEmpty()) {
            unknown.stream().flatMap(OpenQuestions::advice).distinct().forEach(lines::add);
            lines.add("If none of them changes what a row means, give --ignore-other-columns, or name them:");
            lines.add(unknown.stream()
                    .flatMap(file -> file.unknown.keySet().stream().map(file::referenceToIgnore))
                    .distinct()
                    .map(name -> "--ignore-column '" + name + "'")
                    .collect(Collectors.joining(" ", "  ", "")));
        }
        throw new BadInput("Nothing is saved until you say what these mean:\n" + String.join("\n", lines));
    }

    boolean anyOpen() {
        return lines().findAny().isPresent();
    }

    private Stream<String> lines() {
        var columns = unknown.entrySet().stream()
                .map(column -> "unknown column "
                        + BadInput.shown(header.referenceTo(column.getKey()).strip())
                        + (column.getValue().isEmpty() ? "" : ", with " + quoted(column.getValue())));
        return Stream.concat(columns, Stream.concat(unsaidValues.stream(), others.stream()))
                .map(question -> "  " + table.file().path().getFileName() + ": " + question);
    }

    private Stream<String> advice() {
        var unread = table.kind().columns().stream()
                .filter(column -> header.sourceOf(column).equals(Source.NONE))
                .toList();
        return Stream.of(
                        unread.isEmpty()
                                ? ""
                                : "To read one of " + table.file().path().getFileName() + " as "
                                        + String.join(" or ", unread) + ", give --column COLUMN=NAME.",
                        "If one says which rows count, give --keep-state NAME=VALUE or --skip-state NAME=VALUE for each value.",
                        table.kind().hasValues()
                                ? "If one says which way a statement's row runs, give --debit NAME=VALUE and --credit NAME=VALUE."
                                : "")
                .filter(line -> !line.isEmpty());
    }

    private Stream<Choice> choices() {
        return Stream.of(table.states(), table.directions());
    }

    private boolean needsNextRow() {
        return directionDoubts.isPresent()
                || !table.states().places().isEmpty()
                || !table.directions().places().isEmpty()
                || (!unknown.isEmpty() && rows < SAMPLED_ROWS)
                || unknown.entrySet().stream()
                        .anyMatch(column ->
                                isUnnamed(column.getKey()) && column.getValue().isEmpty());
    }

    private void learn(Line line) {
        rows++;
        unknown.forEach((place, values) -> {
            if (values.size() < SHOWN_VALUES && !line.cell(place).isBlank()) {
                values.add(BadInput.shown(line.cell(place).strip()));
            }
        });
        if (table.states().goesOtherWay(line)) {
            return;
        }
        choices()
                .forEach(choice -> choice.unsaidIn(line)
                        .limit(Math.max(0, MAX_UNSAID_VALUES - unsaidValues.size()))
                        .forEach(unsaid -> unsaidValues.add(about(choice, unsaid))));
        directionDoubts.ifPresent(doubts -> doubts.learn(line));
    }

    private String about(Choice choice, Choice.Unsaid unsaid) {
        var statement = reference(unsaid.place()) + "=" + BadInput.shown(unsaid.value());
        return "unknown value. Give "
                + choice.options().stream()
                        .map(option -> option + " '" + statement.replace("'", "'\\''") + "'")
                        .collect(Collectors.joining(" or "));
    }

    /** A header such as {@code amount_usd} is not read. A column of currencies is no answer, since it may be another amount's. */
    private void askAboutUnit(Currency currency) {
        wordInHeaderOf("amount", Currencies::isScale)
                .ifPresent(
                        word -> others.add("the amount's header names " + word + ", and amounts are read only in whole "
                                + currency + ", as 120.50. Write them so, under another header"));
        if (!header.sourceOf("currency").isFixed()) {
            wordInHeaderOf("amount", word -> isOtherUnit(word, currency))
                    .ifPresent(word -> others.add("the amount's header names " + word + ". If the amounts are in "
                            + currency + " all the same, give --column \"currency='" + currency + "'\""));
        }
    }

    /** Likewise for {@code Time (UTC)}, beside which a column of zones may be that of the payer's own clock. */
    private void askAboutZone(ZoneId zone) {
        var rowsZone = header.sourceOf(FileKind.TIME_ZONE);
        if (!rowsZone.cells().isEmpty()) {
            wordInHeaderOf("time", Zones::isAbbreviation)
                    .ifPresent(
                            word -> others.add(
                                    "the time's header names " + word + ", and a column gives each row a"
                                            + " zone. If the header is right, ignore that column and give --zone. If not, change the header"));
        } else if (!rowsZone.isFixed() && !meanings.zones().containsKey("")) {
            boolean isUtc = zone.normalized().equals(ZoneOffset.UTC);
            wordInHeaderOf("time", word -> Zones.isAbbreviation(word) && !(isUtc && word.matches("UTC|GMT")))
                    .ifPresent(word -> others.add("the time's header names " + word
                            + ". Say which zone the times are in, as in --zone UTC or --zone Europe/Berlin"));
        }
    }

    private static boolean isOtherUnit(String word, Currency currency) {
        return Currencies.isSign(word)
                ? !currency.getSymbol(Locale.US).contains(word)
                : Currencies.isUnit(word) && !word.startsWith(currency.getCurrencyCode());
    }

    private Optional<String> wordInHeaderOf(String column, Predicate<String> isUnit) {
        return header.sourceOf(column).cells().stream()
                .flatMap(cell -> WORD.matcher(header.names().get(cell.place())).results())
                .map(MatchResult::group)
                .map(word -> word.toUpperCase(Locale.ROOT))
                .filter(isUnit)
                .findFirst();
    }

    private boolean isUnnamed(int place) {
        return header.names().get(place).isBlank();
    }

    /** By its place, if its name could not be pasted. */
    private String reference(int place) {
        var name = header.referenceTo(place).strip();
        return QUOTABLE.matcher(name).matches() ? name : "#" + (place + 1);
    }

    /** With its file, if it could otherwise also mean a history's zone or bank, which would then go unread. */
    private String referenceToIgnore(int place) {
        var name = reference(place);
        boolean standsBesideHistory = !table.kind().hasValues() && table.kind() != FileKind.IDS;
        boolean mayBeHistorys = name.startsWith("#")
                || FileKind.HISTORY.columns().stream()
                        .anyMatch(column ->
                                FileKind.HISTORY.isRecent(column) && Header.spells(name, Header.normal(column)));
        return standsBesideHistory && mayBeHistorys ? table.kind().fileName() + ":" + name : name;
    }

    private static String quoted(Set<String> values) {
        return values.stream().collect(Collectors.joining("\", \"", "\"", "\""));
    }
}
