package ringwatch.tools.dataset;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.model.Event;
import ringwatch.base.model.Transfer;

/** Each row of a statement is saved in its true direction, or not at all. */
class StatementsTest extends ImportStory {
    private static final List<String> MINUS = List.of("-%s", "%s-", "(%s)", "\u2212%s");
    private static final List<String> PLUS = List.of("+%s", "%s+");
    private static final List<String> DEBIT = List.of("%s DR", "%sDr", "DR %s", "%s DB", "%s S", "%s Af", "%s D");
    private static final List<String> CREDIT = List.of("%s CR", "%scr", "CR %s", "%s H", "%s Bij", "%s C", "%s*");
    private static final List<List<String>> SIDES =
            List.of(List.of("D", "C"), List.of("Af", "Bij"), List.of("", "CR"), List.of("-", "+"), List.of("0", "1"));

    @Test
    void whateverItsMarksAndTheOptions() throws IOException {
        int savedRows = 0;
        for (int seed = 0; seed < 1500; seed++) {
            var random = new Random(seed);
            var debit = pick(random, pick(random, List.of(List.of("%s"), MINUS, PLUS, DEBIT)));
            var credit = pick(random, pick(random, List.of(List.of("%s"), MINUS, PLUS, CREDIT)));
            var sides = pick(random, SIDES);
            boolean areAlike =
                    Stream.of(List.of("%s"), MINUS, PLUS).anyMatch(it -> it.containsAll(List.of(debit, credit)));
            boolean hasSides = areAlike || random.nextBoolean();
            var isCredit = IntStream.range(0, 2 + random.nextInt(6))
                    .mapToObj(row -> row < 2 ? row == 1 : random.nextBoolean())
                    .toList();
            write(
                    "side",
                    IntStream.range(0, isCredit.size())
                            .mapToObj(row -> (isCredit.get(row) ? credit : debit).formatted(row + 1 + ".50") + ";"
                                    + (hasSides ? sides.get(isCredit.get(row) ? 1 : 0) : ""))
                            .toArray(String[]::new));
            var options = new ArrayList<>(List.of("--ignore-other-columns"));
            boolean usesSides = hasSides && random.nextBoolean();
            if (usesSides) {
                options.addAll(List.of("--debit=side=" + sides.get(0), "--credit=side=" + sides.get(1)));
            }
            options.addAll(pick(random, minusOptions(debit, credit, usesSides, areAlike)));

            var read = readAlone(options);

            assertThat(read)
                    .as("seed %d: %s, %s, %s", seed, debit, credit, options)
                    .allMatch(row -> row.payee().toString().equals("ANN")
                            == isCredit.get(Integer.parseInt(row.id().toString().substring(1))));
            savedRows += read.size();
        }
        assertThat(savedRows).isGreaterThan(1500);
    }

    /** All of them, unless only signs tell the rows apart. Then the same bytes could mean the opposite, and the user must speak the truth. */
    private static List<List<String>> minusOptions(String debit, String credit, boolean usesSides, boolean areAlike) {
        var all = Stream.of("debit", "credit", "invalid");
        if (!usesSides && !DEBIT.contains(debit) && !CREDIT.contains(credit)) {
            all = areAlike
                    ? Stream.of()
                    : MINUS.contains(debit)
                            ? Stream.of("debit")
                            : MINUS.contains(credit) ? Stream.of("credit") : Stream.of("debit", "credit");
        }
        return Stream.concat(Stream.of(List.<String>of()), all.map(way -> List.of("--minus=" + way)))
                .toList();
    }

    @ParameterizedTest
    @CsvSource({
        "12.00,    1000.00 CR, credit",
        "12.00 Dr, 1000.00,    debit",
        "12.00 DR, 1000.00 CR, credit",
        "12.00 DR, 1000.00 CR, debit"
    })
    void lettersKeepTheirMeaningAndTheOtherRowsRunTheOtherWay(String out, String in, String minus) throws IOException {
        write("memo", out + ";a", in + ";b");

        assertThat(loadStatement("--ignore-column=memo", "--minus=" + minus)).isTrue();

        assertThat(savedLegs()).containsExactly("H0 ANN>BEN", "H1 BEN>ANN");
    }

    @ParameterizedTest
    @CsvSource({
        "12.00,    1000.00 CR, --minus=debit,         would both be credits",
        "12.00 Dr, 1000.00,    --minus=credit,        would both be debits",
        "12.00,    +1000.00,   --minus=credit,        would both be debits",
        "12.00 DR, 1000.00,    --minus=invalid,       against --minus invalid",
        "12.00 DB, 1000.00,    --ignore-column=memo,  may be a statement",
        "12.00 DB, 1000.00,    --minus=credit,        is not known"
    })
    void marksThatTheOptionsDoNotFitSaveNothing(String out, String in, String option, String cause) throws IOException {
        write("memo", out + ";a", in + ";a");

        assertThatThrownBy(() -> loadStatement("--ignore-other-columns", option))
                .hasMessageContaining(cause);

        assertThat(began).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"ANN, Af, Bij", "ANN2, DBIT, CRDT"})
    void anIgnoredColumnThatMayGiveDirectionsIsAskedAbout(String secondAccount, String out, String in)
            throws IOException {
        write("side", "5;" + out, "7;" + in);
        var file = dir.resolve("history.csv");
        Files.writeString(file, Files.readString(file).replace("H1;ANN", "H1;" + secondAccount));

        assertThatThrownBy(() -> loadStatement("--ignore-column=side")).hasMessageContaining("ignored column side");
        assertThat(saved).isEmpty();
        assertThat(loadStatement("--ignore-column=side", "--minus=invalid")).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"flags.csv, ''", "accounts.csv, 'account,D/C'"})
    void anotherFileDoesNotHideThatAnOptionFitsNoColumn(String name, String text) throws IOException {
        write("DC", "5;D", "7;C", "9;RC");
        Files.writeString(dir.resolve(name), text);

        assertThatThrownBy(() -> loadStatement("--debit=D/C=D", "--credit=D/C=C", "--ignore-other-columns"))
                .hasMessageContaining("has a column D/C");

        assertThat(saved).isEmpty();
    }

    @Test
    void aCreditKeepsToItsStatementsIdSpaceAndIsLeftOutIfThePayersBankHasIt() throws IOException {
        banks = List.of("north", "south");
        readable.put("/v1/transfers/south%3AH1", """
                {"payer":"BEN","payee":"ANN","amount":"7.00","time":"2026-06-13T10:00:00.000000Z"}""");
        write("memo", "-5;a", "7;b", "9;c");

        loadStatement("--ignore-column=memo", "--minus=debit", "--column=bank='north'");

        assertThat(savedLegs()).containsExactly("north:H0 ANN>BEN", "north:H2 BEN>ANN");
    }

    @Test
    void twoBanksCreditsMayHaveOneReferenceAndAPaymentBetweenThemIsSavedOnce() throws IOException {
        banks = List.of("north", "south");
        Files.writeString(dir.resolve("history.csv"), """
                id,own,other,amount,time,bank
                1002,N,X,20,2026-06-13 10:00,north
                1002,S,Y,40,2026-06-13 10:00,south
                T1,S,N,-5,2026-06-13 11:00,south
                T1,N,S,5,2026-06-13 11:00,north
                """);

        loadStatement("--minus=debit");

        assertThat(savedLegs()).containsExactly("north:1002 X>N", "south:1002 Y>S", "south:T1 S>N");
    }

    @Test
    void bothEntriesOfOnePaymentUnderOneIdAreSavedOnce() throws IOException {
        banks = List.of("north");
        Files.writeString(dir.resolve("history.csv"), """
                id,own,other,amount,time
                T1,B,A,900,2026-06-13 10:00
                T1,A,B,-900,2026-06-13 10:00
                """);

        loadStatement("--minus=debit", "--column=bank='north'");

        assertThat(savedLegs()).containsExactly("north:T1 A>B");
    }

    @Test
    void theImportOfAColumnOfCreditsDoesNotTakeOverTheSkippedRowsOfTheDebits() throws IOException {
        Files.writeString(dir.resolve("history.csv"), """
                id,own,other,time,Debit,Credit
                H0,ANN,BEN,2026-06-13 10:00,5,
                H1,ANN,BEN,2026-06-13 10:00,,7
                """);
        loadStatement("--column=amount=Debit", "--keep-state=Credit=", "--skip-state=Credit=*");
        var credits = options(
                "--column=payer=other",
                "--column=payee=own",
                "--column=amount=Credit",
                "--keep-state=Debit=",
                "--skip-state=Debit=*");

        assertThat(load(credits)).isFalse();
        assertThat(problems.getLast()).contains("--new-dialect");
        assertThat(load(new Importer.Request(dir, credits, false, true))).isTrue();

        assertThat(savedLegs()).containsExactly("H0 ANN>BEN", "H1 BEN>ANN");
    }

    /** What an import would save. */
    private List<Transfer> readAlone(List<String> arguments) throws IOException {
        var rows = new ArrayList<Transfer>();
        try {
            Table.alone(
                            new DataFile(dir.resolve("history.csv")),
                            FileKind.HISTORY,
                            ofStatement(arguments),
                            new EventParser(Currency.getInstance("EUR"), ZoneOffset.UTC))
                    .passOverAll(row -> {
                        row.validEvent().ifPresent(event -> rows.add(((Event.History) event).transfer()));
                        return true;
                    });
        } catch (BadInput _) {
            // Nothing, then.
        }
        return rows;
    }

    private static <T> T pick(Random random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private void write(String column, String... rows) throws IOException {
        Files.writeString(
                dir.resolve("history.csv"),
                IntStream.range(0, rows.length)
                        .mapToObj(i -> "H" + i + ";ANN;BEN;2026-06-13 10:00;" + rows[i] + "\n")
                        .collect(Collectors.joining("", "id;own;other;time;amount;" + column + "\n", "")));
    }

    private boolean loadStatement(String... arguments) throws IOException {
        return load(ofStatement(List.of(arguments)));
    }

    private static ReadOptions ofStatement(List<String> arguments) {
        return options(Stream.concat(Stream.of("--column=payer=own", "--column=payee=other"), arguments.stream())
                .toArray(String[]::new));
    }

    private List<String> savedLegs() {
        return saved.stream()
                .map(event -> ((Event.History) event).transfer())
                .map(leg -> leg.id() + " " + leg.payer() + ">" + leg.payee())
                .toList();
    }
}
