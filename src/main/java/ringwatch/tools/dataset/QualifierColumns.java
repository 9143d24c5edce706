package ringwatch.tools.dataset;

import static java.util.Objects.requireNonNull;
import static ringwatch.base.input.PickedColumn.AMOUNT;
import static ringwatch.base.input.PickedColumn.TIME;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.CountryCodes;
import ringwatch.base.input.Currencies;
import ringwatch.base.input.PickedColumn;
import ringwatch.base.input.Qualifier;
import ringwatch.base.input.Qualifiers;
import ringwatch.base.input.Zones;

/** Sorts a header's other columns into those that {@linkplain Qualifier change a row's meaning}, and those that are ignored. */
final class QualifierColumns {
    /** No currency, state or zone is longer, and a chunk's rows are held at once. */
    private static final int MAX_VALUE_CHARS = 100;

    /** Makes any name that of a currency, also for the node to which a row is submitted. */
    private static final String CURRENCY = " currency";

    private static final Pattern WORD =
            Pattern.compile("\\p{Lu}{0,2}\\p{Sc}|(?:\\p{Lu}?\\p{Ll}+|\\p{Lu}+)(?:[+-]\\d\\d?(?::?\\d\\d)?)?");

    private final Header header;
    private final List<String> otherCountries;
    private final Map<String, Source> sources = new LinkedHashMap<>();
    private final List<Integer> unknownPlaces = new ArrayList<>();
    private final Qualifiers qualifiers;

    /** Only their values can show what they are. */
    private final List<String> unknownNames;

    QualifierColumns(Header header, Meanings meanings, List<Integer> currencyPlaces) {
        this.header = header;
        var names = new LinkedHashMap<Integer, String>();
        for (int place : header.otherPlaces()) {
            // Unlike JSON, a file has no field of its own under that name.
            var name = header.names().get(place).strip().replace("time_offset", "time offset");
            if (!meanings.ignores(name) && !isQualifier(name) && isQualifier(name + CURRENCY)) {
                unknownPlaces.add(place);
            }
            names.put(place, currencyPlaces.contains(place) ? name + CURRENCY : name);
        }
        var heeded =
                names.values().stream().filter(name -> !meanings.ignores(name)).toList();
        var currencies = currenciesOfAmount(heeded);
        var zones = namedLike("time", TIME, heeded);
        names.forEach((place, name) -> add(
                currencies.contains(name) ? AMOUNT.asItsUnit(name) : zones.contains(name) ? TIME.asItsUnit(name) : name,
                new Source.Cell(place, true)));
        addUnitOf("amount", AMOUNT, meanings, word -> Currencies.isUnit(word) || Currencies.isSign(word));
        addUnitOf("time", TIME, meanings, Zones::isAbbreviation);
        qualifiers = new Qualifiers(Stream.concat(Qualifiers.among(sources.keySet()).all().stream(), onlyOfFiles())
                .filter(column -> !meanings.ignores(column.name()))
                .filter(column -> header.kind().hasValues()
                        ? column.kind().concernsPayments() && !column.kind().isCountry()
                        : column.kind().isState() && header.kind().states().isPresent())
                .toList());
        otherCountries = Qualifiers.among(sources.keySet()).all().stream()
                .filter(column -> column.kind().isCountry() && !meanings.ignores(column.name()))
                .map(Qualifier::name)
                .toList();
        unknownNames = sources.keySet().stream()
                .filter(name -> header.kind().states().isPresent()
                        && !meanings.ignores(name)
                        && Qualifiers.saysNothingInFile(name))
                .toList();
    }

    /** Those of every row. */
    Qualifiers qualifiers() {
        return qualifiers;
    }

    Qualifiers qualifiersOf(CsvLines.Line line) {
        var shown = new ArrayList<Qualifier>();
        for (var name : unknownNames) {
            qualifiers
                    .shownBy(
                            name,
                            column -> cellOf(column, line),
                            header.kind().states().orElseThrow())
                    .ifPresent(shown::add);
        }
        return qualifiers.and(shown);
    }

    /** Of the columns whose names say nothing, and of which the user has said nothing. */
    List<Integer> unknownPlaces() {
        return unknownPlaces;
    }

    boolean mayHold(String state) {
        return qualifiers.all().stream().anyMatch(column -> column.kind().isState())
                || (!unknownNames.isEmpty()
                        && header.kind().states().orElseThrow().isDeniedBy(state));
    }

    /** One for each qualifier. */
    List<String> cellsOf(Qualifiers ofLine, CsvLines.Line line) {
        return ofLine.all().isEmpty()
                ? List.of()
                : ofLine.all().stream()
                        .map(column -> cellOf(column.name(), line))
                        .toList();
    }

    private String cellOf(String name, CsvLines.Line line) {
        var cell = requireNonNull(sources.get(name)).read(line, "").strip();
        return cell.substring(0, Math.min(cell.length(), MAX_VALUE_CHARS));
    }

    List<String> ignored() {
        return sources.keySet().stream()
                .filter(name -> qualifiers.all().stream()
                        .noneMatch(column -> column.name().equals(name)))
                .map(BadInput::shown)
                .toList();
    }

    /** One that may be the payee's country, if the file gives that in no other. */
    Optional<String> unreadCountry() {
        int index = header.kind().columns().indexOf("payee_country");
        return otherCountries.stream()
                .filter(_ -> index >= 0 && header.sources().get(index).equals(Source.NONE))
                .findFirst();
    }

    /** One that names a country in this line. No check reads the country of a past payment. */
    Optional<String> countryIn(CsvLines.Line line) {
        return otherCountries.isEmpty() || header.kind() != FileKind.LIVE
                ? Optional.empty()
                : otherCountries.stream()
                        .filter(name -> CountryCodes.meantBy(cellOf(name, line)).isPresent())
                        .findFirst();
    }

    /** A direction changes nothing where the file itself says who pays. */
    private Stream<Qualifier> onlyOfFiles() {
        boolean namesPayers = headersOf("payer").anyMatch(name -> Header.spells(name, "payer"));
        return sources.keySet().stream()
                .filter(_ -> header.kind().hasValues())
                .flatMap(name -> Qualifier.namedInFile(name).stream())
                .filter(column -> column.kind() != Qualifier.Kind.DIRECTION || !namesPayers);
    }

    /** If no currency is named like an amount that is not plainly the row's own, any may be its, and so all count. */
    private List<String> currenciesOfAmount(List<String> names) {
        var alike = namedLike("amount", AMOUNT, names);
        boolean isClear = !alike.isEmpty()
                || headersOf("currency").anyMatch(name -> !Header.spells(name, "currency"))
                || headersOf("amount")
                        .allMatch(name -> isRowsAmount(name) || wordsOf(name).anyMatch(Currencies::isUnit));
        return isClear ? alike : names.stream().filter(AMOUNT::isAUnit).toList();
    }

    private boolean isRowsAmount(String name) {
        return header.has("amount") ? Header.spells(name, "amount") : PickedColumn.isOfRow(name);
    }

    private List<String> namedLike(String column, PickedColumn picked, List<String> names) {
        return names.stream()
                .filter(name -> headersOf(column).anyMatch(its -> picked.isUnitOf(its, name)))
                .toList();
    }

    /** A header such as {@code Amount (USD)} or {@code time_utc} says what a column of its own would. */
    private void addUnitOf(String column, PickedColumn picked, Meanings meanings, Predicate<String> isUnit) {
        headersOf(column)
                .filter(name -> !meanings.ignores(name))
                .forEach(name -> wordsOf(name)
                        .filter(isUnit)
                        .forEach(unit -> add(picked.asItsUnit(name), new Source.Text(unit))));
    }

    private void add(String name, Source.Piece piece) {
        int number = piece instanceof Source.Cell cell
                ? cell.place()
                : header.names().size() + sources.size();
        sources.put(sources.containsKey(name) ? name + " #" + (number + 1) : name, Source.of(piece));
    }

    /** Of the cells that a column is read from. */
    private Stream<String> headersOf(String column) {
        int index = header.kind().columns().indexOf(column);
        return index < 0
                ? Stream.empty()
                : header.sources().get(index).cells().stream()
                        .map(cell -> header.names().get(cell.place()).strip());
    }

    private static Stream<String> wordsOf(String name) {
        return WORD.matcher(name).results().map(MatchResult::group).map(word -> word.toUpperCase(Locale.ROOT));
    }

    private static boolean isQualifier(String name) {
        return Qualifiers.among(List.of(name)).all().stream()
                .anyMatch(it -> it.kind().concernsPayments());
    }
}
