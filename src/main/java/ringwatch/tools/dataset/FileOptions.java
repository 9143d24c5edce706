package ringwatch.tools.dataset;

import java.io.IOException;
import java.io.StreamTokenizer;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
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
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Zones;

/** How a command reads CSV files. */
public final class FileOptions {
    private static final int MAX_BANK_DIGITS = 12;

    @Option(
            names = "--mapping",
            paramLabel = "FILE",
            description =
                    "Take options for columns and values from this file, in which they stand as on a command line.")
    private Optional<Path> mapping = Optional.empty();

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
            paramLabel = "COLUMN=VALUE",
            description =
                    "Read the rows with this value. Each value of the column must be kept or skipped; * is any other. May be repeated.")
    private Set<String> keptStates = new LinkedHashSet<>();

    @Option(
            names = "--skip-state",
            paramLabel = "COLUMN=VALUE",
            description = "Leave out the rows with this value. May be repeated.")
    private Set<String> skippedStates = new LinkedHashSet<>();

    @Option(
            names = "--ignore-column",
            paramLabel = "NAME",
            description = "This column changes nothing. May be repeated.")
    private Set<String> ignoredColumns = new LinkedHashSet<>();

    @Option(
            names = "--ignore-other-columns",
            description = "No column changes anything that is neither known nor named here.")
    private boolean ignoresOthers;

    @Option(
            names = "--debit",
            paramLabel = "COLUMN=VALUE",
            description = "A statement's rows with this value run from payer to payee. May be repeated.")
    private Set<String> debits = new LinkedHashSet<>();

    @Option(
            names = "--credit",
            paramLabel = "COLUMN=VALUE",
            description = "A statement's rows with this value run from payee to payer. May be repeated.")
    private Set<String> credits = new LinkedHashSet<>();

    @Option(
            names = "--minus",
            paramLabel = "debit|credit|invalid",
            description =
                    "What a negative amount is. In a statement, one with no mark is the opposite. DR and CR speak for themselves.")
    private Optional<Directions.Minus> minus = Optional.empty();

    @Option(
            names = "--bank-digits",
            paramLabel = "N",
            description =
                    "In BANK:NUMBER, give a bank's id that is a number N digits, by leading zeros. 0 takes each as it is written.")
    private Optional<Integer> bankDigits = Optional.empty();

    /** Those of the command line, and what a kept mapping says of all else. */
    public ReadOptions options(Currency currency) {
        return mapping.map(file -> given(currency).over(keptIn(file).given(currency)))
                .orElseGet(() -> given(currency));
    }

    private static FileOptions keptIn(Path file) {
        if (!Files.isRegularFile(file)) {
            throw new BadInput("--mapping " + file + ": there is no such file");
        }
        var kept = new FileOptions();
        try {
            new CommandLine(kept)
                    .setCaseInsensitiveEnumValuesAllowed(true)
                    .setExpandAtFiles(false)
                    .parseArgs(wordsIn(file));
        } catch (CharacterCodingException _) {
            throw new BadInput("--mapping " + file + ": expected UTF-8 text");
        } catch (CommandLine.PicocliException | IOException e) {
            throw new BadInput(file + ": " + BadInput.shown(String.valueOf(e.getMessage())));
        }
        if (kept.mapping.isPresent()) {
            throw new BadInput(file + ": a mapping cannot name another");
        }
        return kept;
    }

    /** As picocli splits a file of arguments, which it cannot do behind a byte order mark. */
    private static String[] wordsIn(Path file) throws IOException {
        var tokens = new StreamTokenizer(new StringReader(Files.readString(file).replace("\uFEFF", "")));
        tokens.resetSyntax();
        tokens.wordChars(' ' + 1, 255);
        tokens.whitespaceChars(0, ' ');
        tokens.commentChar('#');
        tokens.quoteChar('"');
        tokens.quoteChar('\'');
        var words = new ArrayList<String>();
        while (tokens.nextToken() != StreamTokenizer.TT_EOF) {
            words.add(tokens.sval);
        }
        return words.toArray(String[]::new);
    }

    private ReadOptions given(Currency currency) {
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
        requireApart("--keep-state", keptStates, "--skip-state", skippedStates);
        requireApart("--debit", debits, "--credit", credits);
        return new Meanings(
                named,
                keptStates,
                skippedStates,
                ignoredColumns,
                bankDigits,
                new Directions(debits, credits, minus),
                ignoresOthers);
    }

    private static void requireApart(String option, Set<String> statements, String opposite, Set<String> opposites) {
        Stream.concat(statements.stream(), opposites.stream()).forEach(statement -> {
            if (Choice.columnOf(statement).isBlank()) {
                throw new BadInput(
                        statements.contains(statement) ? option : opposite,
                        statement,
                        "its column too, as COLUMN=VALUE");
            } else if (statements.contains(statement)
                    && opposites.stream().anyMatch(other -> Choice.areOfOneValue(statement, other))) {
                throw new BadInput(option + " and " + opposite + " both have " + BadInput.shown(statement));
            }
        });
    }
}
