package ringwatch.tools.dataset;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.nio.file.Files;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Times;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;

/** Every column is known, mapped or ignored, and a user says what the values mean that change a row. */
class MeaningsTest extends ImportStory {
    private static final String[] STATEMENT = {"--column=payer=own", "--column=payee=other"};

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            Ccy              | JPY
            status           | declined
            Af Bij           | Bij
            it's             | a
            -x               | a
            a=b              | a
            memo,memo        | a,b
            ,note            | 7,a
            note,            | a,7
            C:\\path,#1,@list | a,b,c
            """)
    void anUnknownColumnStopsTheWholeDataSetUntilTheLastLineOfTheMessageIsPasted(String columns, String values)
            throws IOException {
        Files.writeString(dir.resolve("accounts.csv"), "account,country\nA,DE\n");
        Files.writeString(dir.resolve("flags.csv"), "subject,flag,country\nM,mule,FR\n");
        writeHistory(columns, values);

        var message = catchThrowableOfType(BadInput.class, this::load).getMessage();

        assertThat(message).contains("flags.csv: unknown column country, with \"FR\"", "history.csv: unknown column");
        assertThat(saved).isEmpty();
        assertThat(began).isEmpty();
        var mapping = Files.writeString(
                dir.resolve("mapping.txt"), message.lines().toList().getLast());
        assertThat(load("--mapping", mapping.toString())).isTrue();
        assertThat(saved).hasSize(3).contains(new Event.Account(Name.of("A"), null, null, "DE"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"Time Zone", "it's"})
    void thePastedLineIgnoresNoColumnThatAnotherFileReads(String spare) throws IOException {
        Files.writeString(dir.resolve("accounts.csv"), "account," + spare + "\nA,x\n");
        Files.writeString(
                dir.resolve("history.csv"),
                "id,time_zone,payer,payee,amount,time\nH1,Asia/Tokyo,A,B,5,2026-06-01 09:00\n");
        var message = catchThrowableOfType(BadInput.class, this::load).getMessage();
        var mapping = Files.writeString(
                dir.resolve("mapping.txt"), message.lines().toList().getLast());

        assertThat(load("--mapping", mapping.toString())).isTrue();

        saved.removeIf(Event.Account.class::isInstance);
        assertThat(savedTransfers())
                .map(Transfer::timeMicros)
                .containsExactly(Times.parse("2026-06-01T00:00:00Z", ZoneId.of("UTC")));
    }

    @Test
    void aMissingColumnStopsTheWholeDataSet() throws IOException {
        Files.writeString(dir.resolve("accounts.csv"), "account\nA\n");
        Files.writeString(dir.resolve("flags.csv"), "iban,flag\nM,mule\n");

        assertThatThrownBy(this::load).isInstanceOf(BadInput.class).hasMessageContaining("--column subject=NAME");
        assertThat(saved).isEmpty();
    }

    @Test
    void aColumnWithNoNameNeedsNothingUntilItHasAValueHoweverFarDown() throws IOException {
        var text = ",account,,customer,\n" + ",A,,c,\n".repeat(3000);
        Files.writeString(dir.resolve("accounts.csv"), text);
        assertThat(load()).isTrue();

        Files.writeString(dir.resolve("accounts.csv"), text + ",B,x,c,\n");

        assertThatThrownBy(this::load).hasMessageEndingWith("\n  --ignore-column 'accounts.csv:#3'");
    }

    @Test
    void aValueThatASeparatorPushedBehindTheLastNameIsABadRowAndNoColumn() throws IOException {
        Files.writeString(dir.resolve("accounts.csv"), "account,name,customer,\nA,Ann,c\nB,Bob, Jr,d\n");

        assertThat(load("--ignore-other-columns")).isFalse();

        assertThat(saved).containsExactly(new Event.Account(Name.of("A"), Name.of("c"), null, null));
    }

    @Test
    void aKeptMappingServesTomorrowsFileUntilThatHasANewColumnOrValue() throws IOException {
        var mapping = Files.writeString(dir.resolve("mapping.txt"), """
                # The nightly export
                --column "payee_country=Land van de ontvanger" --ignore-column memo
                --keep-state status=done --skip-state status=failed
                """);
        var columns = "Land van de ontvanger,memo,status";
        writeHistory(columns, "KP,rent,done", "KP,gas,failed");
        assertThat(load("--mapping=" + mapping)).isTrue();

        writeHistory(columns, "KP,gas,failed", "IR,rent,DONE", "DE,rent,on hold");
        assertThatThrownBy(() -> load("--mapping=" + mapping))
                .hasMessageContaining("--keep-state 'status=on hold' or --skip-state 'status=on hold'");
        assertThat(load("--mapping=" + mapping, "--skip-state=status=on hold")).isTrue();
        writeHistory(columns + ",Ccy", "KP,rent,done,USD");
        assertThatThrownBy(() -> load("--mapping=" + mapping)).hasMessageContaining("unknown column Ccy");

        assertThat(savedTransfers()).map(Transfer::payeeCountry).containsExactly("KP", "IR");
    }

    @Test
    void theDialectOfAWideFileStaysSmall() throws IOException {
        var names = IntStream.range(0, 900).mapToObj(i -> "attribute_" + i).toList();
        writeHistory(String.join(",", names), ",".repeat(names.size() - 1));

        load(names.stream().map(name -> "--ignore-column=" + name).toArray(String[]::new));

        assertThat(savedIds()).containsExactly("H0");
        assertThat(dialects.values()).singleElement().asString().hasSizeLessThan(1000);
    }

    @Test
    void aMappedCurrencyIsChecked() throws IOException {
        writeHistory("Ccy", "EUR", "JPY");

        assertThat(load("--column=currency=Ccy", "--ignore-other-columns")).isFalse();

        assertThat(savedIds()).containsExactly("H0");
    }

    @Test
    void aRowIsSkippedIfAnyColumnSaysSo() throws IOException {
        writeHistory("status,cancelled_at", "1,", "1,2026-06-14", "-1,");

        load(
                "--keep-state=status=1",
                "--skip-state=status=-1",
                "--keep-state=cancelled_at=",
                "--skip-state=cancelled_at=*");

        assertThat(savedIds()).containsExactly("H0");
        assertThat(problems).containsExactly("history.csv: rows left out by --skip-state: 2");
    }

    @Test
    void aStateCanBeGivenForOneFile() throws IOException {
        Files.writeString(dir.resolve("accounts.csv"), "account,status\nA,closed\n");
        Files.writeString(dir.resolve("flags.csv"), "subject,flag,Status\nA,mule,open\nB,mule,closed\n");

        load("--keep-state=flags.csv:status=open", "--skip-state=flags.csv:status=closed", "--ignore-column=status");

        assertThat(saved).hasSize(2).contains(mule("A", false));
    }

    @ParameterizedTest
    @CsvSource({
        "--skip-state=failed, its column too",
        "--skip-state=staus=failed, no file has a column staus",
        "--keep-state=status=a --skip-state=Status=A, both have"
    })
    void aStateThatCannotApplyIsRefused(String arguments, String cause) throws IOException {
        writeHistory("status", "failed");

        assertThatThrownBy(() -> load(("--ignore-other-columns " + arguments).split(" ", -1)))
                .hasMessageContaining(cause);
        assertThat(saved).isEmpty();
    }

    @Test
    void aStatementsCreditRunsToItsOwnAccountAndHasNotTheOtherPartysCountry() throws IOException {
        writeStatement("Af Bij;payee_country", "5;Af;IR", "7;Bij;IR");

        assertThatThrownBy(() -> load(STATEMENT)).hasMessageContaining("unknown column Af Bij, with \"Af\", \"Bij\"");
        assertThatThrownBy(() -> loadStatement("--debit=Af Bij=Af")).hasMessageContaining("--credit 'Af Bij=Bij'");
        assertThat(loadStatement("--debit=Af Bij=Af", "--credit=Af Bij=Bij")).isTrue();

        assertThat(savedLegs()).containsExactly("OWN>OTHER 500", "OTHER>OWN 700");
        assertThat(savedTransfers()).map(Transfer::payeeCountry).containsExactly("IR", null);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            -82,49    | +1.500
            82,49-    | 1.500
            (82,49)   | 1.500
            82,49 DR  | 1.500
            82,49dr   | 1.500 CR
            \u221282,49 | 1.500+
            """)
    void signedAmountsStopAMappedFileUntilTheUserSaysWhichWayTheyRun(String out, String in) throws IOException {
        writeStatement("memo", in + ";pay", out + ";gas");

        assertThatThrownBy(() -> loadStatement("--ignore-other-columns")).hasMessageContaining("--minus debit");
        assertThat(loadStatement("--ignore-other-columns", "--minus=debit")).isTrue();

        assertThat(savedLegs()).containsExactly("OTHER>OWN 150000", "OWN>OTHER 8249");
    }

    @ParameterizedTest
    @CsvSource({"credit, OWN>OTHER 500|OTHER>OWN 700", "invalid, OWN>OTHER 500"})
    void aMinusMayMeanOtherThings(String meaning, String legs) throws IOException {
        writeStatement("memo", "5;a", "-7;b");

        loadStatement("--ignore-column=memo", "--minus=" + meaning);

        assertThat(savedLegs()).containsExactly(legs.split("\\|", -1));
    }

    @Test
    void aRowWhoseSignAndColumnDisagreeIsRefused() throws IOException {
        writeStatement("side", "-5;D", "7;D", "-9;C", "11;C");

        assertThat(loadStatement("--debit=side=D", "--credit=side=C", "--minus=debit"))
                .isFalse();

        assertThat(savedLegs()).containsExactly("OWN>OTHER 500", "OTHER>OWN 1100");
    }

    @Test
    void underItsOwnHeadersANegativeAmountIsOnlyABadRow() throws IOException {
        Files.writeString(
                dir.resolve("history.csv"),
                HEADER + row("H1", "") + row("H2", "").replace(",5,", ",-5,"));

        assertThat(load()).isFalse();

        assertThat(savedIds()).containsExactly("H1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"amount_usd", "Amount ($)"})
    void anotherUnitInAPickedAmountsHeaderMustBeAnswered(String name) throws IOException {
        writeHistory(name + ",Amount (€)", "7,9");

        assertThatThrownBy(() -> load("--column=amount=" + name, "--ignore-other-columns"))
                .hasMessageContaining("currency='EUR'");
        assertThat(load("--column=amount=Amount (€)", "--ignore-other-columns")).isTrue();
        assertThat(savedLegs()).containsExactly("A>B 900");
    }

    @ParameterizedTest
    @CsvSource(quoteCharacter = '`', textBlock = """
            amount_cents, ccy,   names CENTS
            amountCents,  'EUR', names CENTS
            amount_usd,   ccy,   names USD
            """)
    void noCurrencyAnswersForCentsAndNoColumnForAnotherCurrency(String name, String currency, String cause)
            throws IOException {
        writeHistory(name + ",ccy", "12050,EUR");

        assertThatThrownBy(() ->
                        load("--column=amount=" + name, "--column=currency=" + currency, "--ignore-other-columns"))
                .hasMessageContaining(cause);
        assertThat(saved).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"tz", "time_zone"})
    void aColumnOfZonesDoesNotMoveTimesWhoseHeaderNamesOne(String column) throws IOException {
        writeHistory("Time (UTC)," + column, "2026-06-13 12:00,Asia/Tokyo");

        assertThatThrownBy(() -> load("--column=time=#6", "--column=time_zone=" + column, "--zone=UTC"))
                .hasMessageContaining("names UTC");
        load("--column=time=#6", "--ignore-column=" + column);

        assertThat(savedClockTimes()).containsExactly("12:00");
    }

    @ParameterizedTest
    @CsvSource({"currency, #N/A", "time_zone, #REF!", "bank, #VALUE!", "payee_country, [object Object]"})
    void aBrokenCellIsABadRow(String column, String cell) throws IOException {
        writeHistory(column, cell, "N/A");

        assertThat(load()).isFalse();

        assertThat(savedIds()).containsExactly("H1");
        assertThat(problems).first().asString().contains(column + ": got");
    }

    @Test
    void aMappingMayBeginWithAByteOrderMark() throws IOException {
        var mapping =
                Files.writeString(dir.resolve("mapping.txt"), "\uFEFF--column 'payee_country=Empf\u00e4nger'\r\n");
        writeHistory("Empf\u00e4nger", "KP");

        assertThat(load("--mapping=" + mapping)).isTrue();

        assertThat(savedTransfers()).map(Transfer::payeeCountry).containsExactly("KP");
    }

    @Test
    void soMustAZoneInAPickedTimesHeader() throws IOException {
        writeHistory("Time (UTC+2)", "2026-06-13 12:00");

        assertThatThrownBy(() -> load("--column=time=#6")).hasMessageContaining("names UTC+2");
        load("--column=time=#6", "--zone=+02:00");

        assertThat(savedClockTimes()).containsExactly("10:00");
    }

    @Test
    void aTimeIsInItsRowsZoneOrElseInTheFiles() throws IOException {
        writeHistory("tz", "PDT", "IST", "");

        load("--column=time_zone=tz", "--zone=Europe/Berlin", "--zone=IST=Asia/Kolkata");

        assertThat(savedClockTimes()).containsExactly("17:00", "04:30", "08:00");
    }

    @Test
    void aColumnOfZonesCanBeIgnored() throws IOException {
        writeHistory("TimeZone", "PDT");

        load("--ignore-column=timezone");

        assertThat(savedClockTimes()).containsExactly("10:00");
    }

    @Test
    void aDecimalCommaWithNoQuotesDoesNotPassForASeparatorAtTheEnd() throws IOException {
        Files.writeString(
                dir.resolve("history.csv"), "id,payer,payee,time,amount,note\nH,A,B,2026-06-13 10:00,12,50,\n");

        assertThat(load("--ignore-column=note")).isFalse();

        assertThat(saved).isEmpty();
    }

    @Test
    void namesTheIdentifiersThatMostCustomersShareAmongManyOthers() throws IOException {
        Files.writeString(
                dir.resolve("identifiers.csv"),
                IntStream.range(0, 30_000)
                        .mapToObj(i -> "c" + i + ",device," + (i % 100 == 0 ? "kiosk" : "d" + i / 2) + "\n")
                        .collect(Collectors.joining("", "customer,kind,value\n", "")));

        assertThat(load(ReadOptions.NONE)).isTrue();

        assertThat(problems)
                .singleElement()
                .asString()
                .containsPattern("share are device:kiosk \\((29[7-9]|300)\\)\\. ");
    }

    @ParameterizedTest
    @CsvSource({"3, 020:0800ABC", "0, 20:0800ABC"})
    void aBankThatMayHaveLostItsZerosIsSavedOnlyAsTheUserSays(int digits, String meant) throws IOException {
        Files.writeString(dir.resolve("flags.csv"), "subject,flag\n20:0800ABC,mule\n");
        readable.put("/v1/accounts/020%3A0800ABC", "{}");

        assertThatThrownBy(() -> load(ReadOptions.NONE))
                .hasMessageContainingAll("20:0800ABC", "020:0800ABC", "--bank-digits 3");
        assertThat(load("--bank-digits=" + digits)).isTrue();

        assertThat(saved).containsExactly(mule(meant, false));
    }

    @Test
    void aTimeThatItsZoneHadTwiceNeedsAnOffset() throws IOException {
        var file = Files.writeString(dir.resolve("live.csv"), """
                id,payer,payee,amount,time,time_zone
                T0,A,B,5,2026-10-25 02:30,
                T1,A,B,5,2026-11-01 01:30,America/New_York
                T2,A,B,5,2026-10-25 02:30,CET
                T3,A,B,5,2026-10-25 03:00,
                """);
        var answers = new ArrayList<String>();
        var parser = new EventParser(Currency.getInstance("EUR"), ZoneId.of("Europe/Berlin"));

        new TransferReader(new DataFile(file), parser, entry -> answers.add(String.valueOf(entry.answer())), _ -> {})
                .read(ReadOptions.NONE);

        assertThat(answers).map(answer -> answer.contains("twice")).containsExactly(true, true, false, false);
    }

    private List<String> savedClockTimes() {
        return saved.stream()
                .map(event -> Times.format(((Event.History) event).transfer().timeMicros())
                        .substring(11, 16))
                .toList();
    }

    private void writeHistory(String column, String... values) throws IOException {
        Files.writeString(
                dir.resolve("history.csv"),
                IntStream.range(0, values.length)
                        .mapToObj(i -> "H" + i + ",A,B,5,2026-06-13 10:00," + values[i] + "\n")
                        .collect(Collectors.joining("", "id,payer,payee,amount,time," + column + "\n", "")));
    }

    private void writeStatement(String columns, String... rows) throws IOException {
        Files.writeString(
                dir.resolve("history.csv"),
                IntStream.range(0, rows.length)
                        .mapToObj(i -> "H" + i + ";OWN;OTHER;2026-06-13 10:00;" + rows[i] + "\n")
                        .collect(Collectors.joining("", "id;own;other;time;amount;" + columns + "\n", "")));
    }

    private boolean loadStatement(String... arguments) throws IOException {
        return load(Stream.concat(Stream.of(STATEMENT), Stream.of(arguments)).toArray(String[]::new));
    }

    private List<Transfer> savedTransfers() {
        return saved.stream().map(event -> ((Event.History) event).transfer()).toList();
    }

    private List<String> savedLegs() {
        return savedTransfers().stream()
                .map(leg -> leg.payer() + ">" + leg.payee() + " " + leg.amountMinor())
                .toList();
    }
}
