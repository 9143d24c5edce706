package ringwatch.tools.cli;

import java.util.ArrayList;
import java.util.Currency;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import picocli.CommandLine.Option;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Zones;
import ringwatch.tools.dataset.Meanings;
import ringwatch.tools.dataset.ReadOptions;

/** How {@code import} and {@code submit} read CSV files. */
final class FileOptions {
    private static final int MAX_BANK_DIGITS = 12;

    @Option(
            names = "--column",
            paramLabel = "COLUMN=SOURCE",
            description = "Take a column from another header (payer=fromId), a place (payer=#3), the line's number"
                    + " (id=#line), a text (flag='mule'), or several of these (time=Date+Time). May be repeated.")
    private Map<String, String> columns = new LinkedHashMap<>();

    @Option(
            names = "--decimal-mark",
            paramLabel = "point|comma",
            description = "How to read 1.234 and 1,234 where the file does not show it.")
    private Optional<ReadOptions.DecimalMark> decimalMark = Optional.empty();

    @Option(
            names = "--date-order",
            paramLabel = "dmy|mdy",
            description = "How to read 01/02/2026 where the file does not show it.")
    private Optional<ReadOptions.DateOrder> dateOrder = Optional.empty();

    @Option(names = "--time-unit", paramLabel = "s|ms|us|ns", description = "How to read times that count from 1970.")
    private Optional<ReadOptions.EpochUnit> timeUnit = Optional.empty();

    @Option(
            names = "--round-amounts",
            description = "Round amounts to the currency's decimals, in place of refusing them.")
    private boolean roundAmounts;

    @Option(
            names = "--exact-exponents",
            description = "Take amounts such as 1.5e+07, which a spreadsheet may have rounded.")
    private boolean exactExponents;

    @Option(
            names = "--quotes",
            paramLabel = "csv|none",
            description = "Whether quotes enclose cells or are plain text, in a file that has stray ones.")
    private Optional<ReadOptions.Quotes> quotes = Optional.empty();

    @Option(
            names = "--header-line",
            paramLabel = "FILE=N",
            description =
                    "Line N of the file of this name is its one header, though others look like one. May be repeated.")
    private Map<String, Long> headerLines = new LinkedHashMap<>();

    @Option(
            names = "--zone",
            paramLabel = "[NAME=]ZONE",
            description =
                    "The zone of times that name none (Europe/Berlin), or what a name in the file means (IST=Asia/Kolkata). May be repeated.")
    private List<String> zones = new ArrayList<>();

    @Option(
            names = "--keep-state",
            paramLabel = "[COLUMN=]STATE",
            description = "Read the rows that are in this state. May be repeated.")
    private Set<String> keptStates = new LinkedHashSet<>();

    @Option(
            names = "--skip-state",
            paramLabel = "[COLUMN=]STATE",
            description = "Leave out the rows that are in this state. May be repeated.")
    private Set<String> skippedStates = new LinkedHashSet<>();

    @Option(
            names = "--ignore-column",
            paramLabel = "NAME",
            description =
                    "This column is not the row's currency, state or zone, whatever its name says. May be repeated.")
    private Set<String> ignoredColumns = new LinkedHashSet<>();

    @Option(
            names = "--bank-digits",
            paramLabel = "N",
            description =
                    "In BANK:NUMBER, give a bank's id that is a number N digits, by leading zeros. 0 takes each as it is written.")
    private Optional<Integer> bankDigits = Optional.empty();

    ReadOptions options(Currency currency) {
        var roundTo = roundAmounts ? OptionalInt.of(currency.getDefaultFractionDigits()) : OptionalInt.empty();
        return new ReadOptions(
                columns,
                decimalMark,
                dateOrder,
                timeUnit,
                roundTo,
                exactExponents,
                quotes,
                currency.getDefaultFractionDigits() == 3,
                headerLines,
                meanings());
    }

    private Meanings meanings() {
        if (bankDigits.filter(digits -> digits < 0 || digits > MAX_BANK_DIGITS).isPresent()) {
            throw new BadInput("--bank-digits", bankDigits.get().toString(), "0 to " + MAX_BANK_DIGITS);
        }
        var named = new LinkedHashMap<String, String>();
        for (var zone : zones) {
            int sign = zone.indexOf('=');
            var meant = zone.substring(sign + 1);
            Zones.requireRegionOrOffset("--zone", meant);
            named.put(zone.substring(0, Math.max(sign, 0)).toUpperCase(Locale.ROOT), meant);
        }
        return new Meanings(named, keptStates, skippedStates, ignoredColumns, bankDigits);
    }
}
