package ringwatch.tools.dataset;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;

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
        Map<String, Long> headerLines) {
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
                Map.of());
    }

    /** As if the user had left out the mark, the order or both. Empty if neither is given. */
    List<ReadOptions> withFewerSpellings() {
        return Stream.of(
                        with(Optional.empty(), Optional.empty()),
                        with(decimalMark, Optional.empty()),
                        with(Optional.empty(), dateOrder))
                .filter(fewer -> !fewer.equals(this))
                .distinct()
                .toList();
    }

    /** Whether there is an option for amounts or times that release 0.1.0 did not have. */
    boolean hasLaterOnes() {
        return timeUnit.isPresent() || roundTo.isPresent() || exactExponents;
    }

    private ReadOptions with(Optional<DecimalMark> mark, Optional<DateOrder> order) {
        return new ReadOptions(
                columns, mark, order, timeUnit, roundTo, exactExponents, quotes, hasThreeDecimals, headerLines);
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
                || exactExponents;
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
