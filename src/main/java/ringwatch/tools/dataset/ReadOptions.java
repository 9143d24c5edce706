package ringwatch.tools.dataset;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import ringwatch.base.input.BadInput;

/**
 * What a user can say about their files where the files do not.
 *
 * @param columns what stands for a column, as {@link Source} reads it, by the column's own name
 * @param timeUnit of times that are numbers since 1970
 * @param roundTo how many decimals of an amount to keep
 * @param exactExponents an amount such as {@code 1.5e+07} has all its digits
 * @param quotes what a quote means in a file that does not show it
 * @param hasThreeDecimals the currency has, so {@code 1.234} is how its amounts are written
 * @param headerLines the line of a file's one header, by the file's name
 */
public record ReadOptions(
        Map<String, String> columns,
        Optional<DecimalMark> decimalMark,
        Optional<DateOrder> dateOrder,
        Optional<EpochUnit> timeUnit,
        OptionalInt roundTo,
        boolean exactExponents,
        Optional<Quotes> quotes,
        boolean hasThreeDecimals,
        Map<String, Long> headerLines,
        Meanings meanings) {
    public static final ReadOptions NONE = new ReadOptions(Map.of(), Optional.empty(), Optional.empty());

    /** For files whose times are dates, and whose amounts are exact. */
    public ReadOptions(Map<String, String> columns, Optional<DecimalMark> decimalMark, Optional<DateOrder> dateOrder) {
        this(
                columns,
                decimalMark,
                dateOrder,
                Optional.empty(),
                OptionalInt.empty(),
                false,
                Optional.empty(),
                false,
                Map.of(),
                Meanings.NONE);
    }

    /** These, and what the earlier ones say of all else. */
    ReadOptions over(ReadOptions earlier) {
        return new ReadOptions(
                over(columns, earlier.columns),
                decimalMark.or(earlier::decimalMark),
                dateOrder.or(earlier::dateOrder),
                timeUnit.or(earlier::timeUnit),
                roundTo.isPresent() ? roundTo : earlier.roundTo,
                exactExponents || earlier.exactExponents,
                quotes.or(earlier::quotes),
                hasThreeDecimals,
                over(headerLines, earlier.headerLines),
                meanings.over(earlier.meanings));
    }

    static <V> Map<String, V> over(Map<String, V> later, Map<String, V> earlier) {
        var both = new TreeMap<>(earlier);
        both.putAll(later);
        return both;
    }

    /** Only those that matter for this file, so that an option for one file of a data set gives no other a new dialect. */
    ReadOptions narrowedTo(DataFile file, Header header, boolean needsQuotes, int unnamedColumns) {
        var mapped = new TreeMap<>(columns);
        mapped.entrySet().removeIf(it -> !header.kind().columns().contains(it.getKey()) || !header.has(it.getValue()));
        var values = header.kind().hasValues() ? this : NONE;
        return new ReadOptions(
                mapped,
                values.decimalMark,
                values.dateOrder,
                values.timeUnit,
                values.roundTo,
                values.exactExponents,
                quotes.filter(_ -> needsQuotes),
                hasThreeDecimals,
                headerLine(file)
                        .map(line -> Map.of(String.valueOf(file.path().getFileName()), line))
                        .orElse(Map.of()),
                meanings.narrowedTo(header, unnamedColumns));
    }

    public ReadOptions with(Meanings other) {
        return new ReadOptions(
                columns,
                decimalMark,
                dateOrder,
                timeUnit,
                roundTo,
                exactExponents,
                quotes,
                hasThreeDecimals,
                headerLines,
                other);
    }

    /** As a command line has them, but for those that show in a dialect's other traits. */
    List<String> asArguments() {
        var words = new TreeSet<String>();
        columns.forEach((column, source) -> words.add("--column " + column + "=" + source));
        timeUnit.ifPresent(unit -> words.add("--time-unit " + unit.name().toLowerCase(Locale.ROOT)));
        roundTo.ifPresent(_ -> words.add("--round-amounts"));
        if (exactExponents) {
            words.add("--exact-exponents");
        }
        quotes.ifPresent(way -> words.add("--quotes " + way.name().toLowerCase(Locale.ROOT)));
        meanings.zones().forEach((name, zone) -> words.add("--zone " + (name.isEmpty() ? zone : name + "=" + zone)));
        meanings.keptStates().forEach(state -> words.add("--keep-state " + state));
        meanings.skippedStates().forEach(state -> words.add("--skip-state " + state));
        meanings.ignoredColumns().forEach(column -> words.add("--ignore-column " + column));
        if (meanings.ignoresOthers()) {
            words.add("--ignore-other-columns");
        }
        meanings.directions().debits().forEach(value -> words.add("--debit " + value));
        meanings.directions().credits().forEach(value -> words.add("--credit " + value));
        meanings.directions()
                .minus()
                .ifPresent(way -> words.add("--minus " + way.name().toLowerCase(Locale.ROOT)));
        meanings.bankDigits().ifPresent(digits -> words.add("--bank-digits " + digits));
        return words.stream().map(BadInput::shown).toList();
    }

    Optional<Long> headerLine(DataFile file) {
        return headerLines.entrySet().stream()
                .filter(stated -> file.path().endsWith(stated.getKey()))
                .map(Map.Entry::getValue)
                .findFirst();
    }

    /** Whether the user has said anything. */
    boolean anyGiven() {
        return !columns.isEmpty()
                || !headerLines.isEmpty()
                || Stream.of(decimalMark, dateOrder, timeUnit, quotes).anyMatch(Optional::isPresent)
                || roundTo.isPresent()
                || exactExponents
                || !meanings.equals(Meanings.NONE);
    }

    /** Whether a quote opens a cell, which may then hold separators and line breaks, or is text like any other. */
    public enum Quotes {
        CSV,
        NONE
    }

    /** What stands between an amount's whole units and its fraction. */
    public enum DecimalMark {
        POINT,
        COMMA
    }

    /** Whether the day or the month comes first in a date such as 01/02/2026. */
    public enum DateOrder {
        DMY,
        MDY
    }

    /** What a time counts, if it is a number. */
    public enum EpochUnit {
        S(6),
        MS(3),
        US(0),
        NS(-3);

        /** A unit is ten to this power microseconds. */
        final int power;

        EpochUnit(int power) {
            this.power = power;
        }
    }
}
