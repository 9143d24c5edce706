package ringwatch.tools.dataset;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Times;
import ringwatch.base.model.Event;

/** Columns and values that change what a row means, and what a user can say about them. */
class MeaningsTest extends ImportStory {
    @ParameterizedTest
    @CsvSource({
        "Ccy, EUR, JPY",
        "Para Birimi, EUR, TRY",
        "Para Birimi, eur, usd",
        "Payment Currency, Euro, Yen",
        "State, COMPLETED, REVERTED",
        "status, Booked, pending",
        "multiplier, 1, 1000",
        "settled, TRUE, FALSO",
        "is_test, false, true",
        "is_reversed, 0, 1"
    })
    void aRowThatSuchAColumnRulesOutIsNamedUntilTheUserSaysThatItMeansSomethingElse(
            String column, String good, String bad) throws IOException {
        writeHistory(column, good, bad);

        assertThat(load(ReadOptions.NONE)).isFalse();

        assertThat(savedIds()).containsExactly("H0");
        assertThat(problems)
                .singleElement()
                .asString()
                .containsPattern("history.csv:3: " + column + "( currency)?: got \"" + bad);
        assertThat(load(with(new Meanings(Map.of(), Set.of(), Set.of(), Set.of(column), Optional.empty()))))
                .isTrue();
        assertThat(savedIds()).containsExactly("H0", "H1");
    }

    @ParameterizedTest
    @CsvSource({
        "Durum, rent of a failed shop, DECLINED",
        "Saat Dilimi, UTC, Asia/Tokyo",
        "reason, rent, declined",
        "country, EST, failed"
    })
    void underAnUnknownNameTheWholeValueDecides(String column, String good, String bad) throws IOException {
        writeHistory(column, good, bad);

        assertThat(load(ReadOptions.NONE)).isFalse();

        assertThat(savedIds()).containsExactly("H0");
        assertThat(problems.getLast()).contains("history.csv:3: " + column, bad);
        assertThat(load(with(new Meanings(Map.of(), Set.of(), Set.of(), Set.of(column), Optional.empty()))))
                .isTrue();
        assertThat(savedIds()).containsExactly("H0", "H1");
    }

    @Test
    void aFlagThatItsOwnColumnDeniesIsNamed() throws IOException {
        Files.writeString(dir.resolve("flags.csv"), "subject,flag,exempt\nSHOP,exempt,false\nM1,mule,false\n");

        assertThat(load(ReadOptions.NONE)).isFalse();
        assertThat(problems).singleElement().asString().contains("flags.csv:2: exempt");
    }

    @Test
    void aFlagsReasonIsNoState() throws IOException {
        Files.writeString(dir.resolve("flags.csv"), "subject,flag,Reason\nM1,mule,Suspended\n");

        assertThat(load(ReadOptions.NONE)).isTrue();
        assertThat(saved).containsExactly(mule("M1", false));
    }

    @Test
    void aColumnInWhichOnlySomeValuesAreCurrenciesIsIgnored() throws IOException {
        writeHistory("memo", "USD", "", "rent");

        assertThat(load(ReadOptions.NONE)).isTrue();
        assertThat(savedIds()).hasSize(3);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Amount Received | Receiving Currency | Payment Currency
            Amount Paid     | Payment Currency   | Receiving Currency
            InstdAmt        | InstdCcy           | SttlmCcy
            INSTDAMT        | INSTDCCY           | STTLMCCY
            original_amount | orig_currency      | fee_currency
            payee_amount    | payee_currency     | payer_currency
            settled_amount  | settlement_ccy     | transaction_ccy
            amount_sent     | currency_sent      | currency_received
            fee             | fee_currency       | payment_currency
            """)
    void aPickedAmountIsInTheCurrencyThatIsNamedLikeIt(String amount, String its, String other) throws IOException {
        writeHistory(amount + "," + its + "," + other, "7,EUR,JPY", "16000,JPY,EUR");

        assertThat(load(mapped(Map.of("amount", amount)))).isFalse();

        assertThat(savedIds()).containsExactly("H0");
        assertThat(problems.getLast()).contains("history.csv:3: " + its, "JPY");
    }

    @ParameterizedTest
    @CsvSource({
        "original_amount, original_currency, JPY, original_currency",
        "credited, target_currency, JPY, target_currency",
        "value, original_currency, JPY, original_currency",
        "amount_usd, note, rent, amount_usd",
        "Amount ($), note, rent, Amount ($)",
        "The amount as it was first instructed by the customer at the counter in £, note, rent, The amount as it was first instructed by the customer at the counter in £"
    })
    void theCurrencyOfAnotherAmountDoesNotVouchForAPickedOne(String amount, String column, String value, String cause)
            throws IOException {
        writeHistory("currency," + amount + "," + column, "EUR,16000," + value);

        assertThat(load(mapped(Map.of("amount", amount)))).isFalse();
        assertThat(problems.getLast()).contains("(currency of the amount): got", "expected EUR");
        assertThat(load(with(new Meanings(Map.of(), Set.of(), Set.of(), Set.of(cause), Optional.empty()))))
                .isTrue();
    }

    @Test
    void aSignInTheAmountsHeaderPassesIfItMayBeTheClustersAndSettlesNothing() throws IOException {
        writeHistory("Amount (€),Payment Currency", "7,EUR", "7,JPY");

        load(mapped(Map.of("amount", "Amount (€)")));

        assertThat(savedIds()).containsExactly("H0");
    }

    @Test
    void aPickedTimeIsInTheZoneThatIsNamedLikeIt() throws IOException {
        writeHistory("device_time,device_timezone", "2026-06-13 12:00,Asia/Tokyo");

        load(mapped(Map.of("time", "device_time")));

        assertThat(savedClockTimes()).containsExactly("03:00");
    }

    @Test
    void centsAreNotSavedAsEuros() throws IOException {
        Files.writeString(dir.resolve("history.csv"), "id,payer,payee,amount_cents,time\nH,A,B,500,2026-06-13 10:00\n");

        assertThat(load(mapped(Map.of("amount", "amount_cents")))).isFalse();
        assertThat(problems).singleElement().asString().contains("got \"CENTS\", expected EUR");
    }

    @Test
    void theUserSaysWhichStatesCount() throws IOException {
        writeHistory("State", "COMPLETED", "REVERTED", "S7");

        assertThat(load(with(new Meanings(Map.of(), Set.of("s7"), Set.of("Reverted"), Set.of(), Optional.empty()))))
                .isTrue();

        assertThat(savedIds()).containsExactly("H0", "H2");
        assertThat(problems).containsExactly("history.csv: rows left out by --skip-state: 1");
    }

    @Test
    void alsoUnderAnUnknownName() throws IOException {
        writeHistory("Durum", "tamam", "declined", "pending");

        assertThat(load(states(Set.of("pending"), Set.of("Durum=declined")))).isTrue();
        assertThat(savedIds()).containsExactly("H0", "H2");
    }

    @Test
    void aMemoIsNoStateBesideTheRowsOwn() throws IOException {
        writeHistory("status,memo", "completed,Cancelled", "cancelled,rent");

        assertThat(load(states(Set.of(), Set.of("cancelled")))).isTrue();
        assertThat(savedIds()).containsExactly("H0");
    }

    @Test
    void whatMayBeAMemoLeavesNoRowOutUnreported() throws IOException {
        writeHistory("memo", "Cancelled");

        assertThat(load(states(Set.of(), Set.of("cancelled")))).isFalse();
        assertThat(problems.getLast()).contains("history.csv:2: memo", "--skip-state COLUMN=STATE");
    }

    @Test
    void aCodeThatTwoColumnsHoldMustBeGivenWithItsColumn() throws IOException {
        writeHistory("status,reversed", "1,0", "1,1", "0,0");

        assertThatThrownBy(() -> load(states(Set.of("1"), Set.of()))).hasMessageContaining("status=1");
        assertThatThrownBy(() -> load(states(Set.of(), Set.of("0")))).hasMessageContaining("status=0");
        assertThat(load(states(Set.of("status=1"), Set.of("Status=0", "reversed=1"))))
                .isTrue();
        assertThat(savedIds()).containsExactly("H0");
    }

    @Test
    void aPlainWordNeedsNoColumn() throws IOException {
        writeHistory("status,gateway_status", "S7,ok", "failed,failed");

        assertThat(load(states(Set.of("S7"), Set.of("failed")))).isTrue();
        assertThat(savedIds()).containsExactly("H0");
    }

    @Test
    void submitSendsAFilesResendKeyAndNoColumnThatSaysNothing() throws IOException {
        var file = Files.writeString(
                dir.resolve("live.csv"), "id,payer,payee,amount,Resend Key,resend_time,memo\nT,A,B,5,INV-1,any,rent\n");
        var sent = new ArrayList<String>();
        var parser = new EventParser(Currency.getInstance("EUR"), ZoneOffset.UTC);

        new TransferReader(new DataFile(file), parser, entry -> sent.add(new String(entry.json(), UTF_8)), _ -> {})
                .read(ReadOptions.NONE);

        assertThat(sent).containsExactly("""
                {"id":"T","payer":"A","payee":"B","amount":"5","resend_time":"any","resend_key":"INV-1"}""");
    }

    @Test
    void aTimeIsInItsRowsZoneOrElseInTheFiles() throws IOException {
        writeHistory("TimeZone", "PDT", "IST", "");

        load(with(new Meanings(
                Map.of("", "Europe/Berlin", "IST", "Asia/Kolkata"), Set.of(), Set.of(), Set.of(), Optional.empty())));

        assertThat(savedClockTimes()).containsExactly("17:00", "04:30", "08:00");
    }

    @Test
    void aUnitInAHeaderCountsLikeAColumn() throws IOException {
        Files.writeString(
                dir.resolve("history.csv"),
                "id,payer,payee,amount_usd,amountEur,Time (UTC+2)\nH,A,B,6,5,2026-06-13 10:00\n");

        assertThat(load(mapped(Map.of("amount", "amount_usd", "time", "#6")))).isFalse();
        assertThat(load(mapped(Map.of("amount", "amountEur")))).isTrue();

        assertThat(problems).anyMatch(it -> it.contains("got \"USD\", expected EUR"));
        assertThat(savedClockTimes()).containsExactly("08:00");
    }

    @Test
    void aFlagThatHasEndedIsNotSetAndAnAccountsStateChangesNothing() throws IOException {
        Files.writeString(dir.resolve("accounts.csv"), "account,state,currency\nA,CA,USD\n");
        Files.writeString(dir.resolve("flags.csv"), "subject,flag,Status\nA,mule,active\nB,mule,cleared\n");

        load(ReadOptions.NONE);

        assertThat(saved).hasSize(2).contains(mule("A", false));
        assertThat(problems.getLast()).contains("flags.csv:3: Status", "--skip-state");
    }

    @Test
    void aDecimalCommaWithNoQuotesDoesNotPassForASeparatorAtTheEnd() throws IOException {
        Files.writeString(
                dir.resolve("history.csv"), "id,payer,payee,time,amount,note\nH,A,B,2026-06-13 10:00,12,50,\n");

        assertThat(load(ReadOptions.NONE)).isFalse();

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
        assertThat(load(with(new Meanings(Map.of(), Set.of(), Set.of(), Set.of(), Optional.of(digits)))))
                .isTrue();

        assertThat(saved).containsExactly(mule(meant, false));
    }

    @Test
    void aStatementsCreditIsNotReadAsItsHoldersPayment() throws IOException {
        Files.writeString(dir.resolve("history.csv"), """
                id,Account,Other,amount,time,CdtDbtInd
                H0,A,B,5,2026-06-13 10:00,DBIT
                H1,A,C,5,2026-06-13 10:00,CRDT
                """);

        assertThat(load(mapped(Map.of("payer", "Account", "payee", "Other")))).isFalse();

        assertThat(savedIds()).containsExactly("H0");
        assertThat(problems).singleElement().asString().contains("history.csv:3: CdtDbtInd", "swap");
    }

    @Test
    void aFileThatNamesItsPayersItselfNeedsNoDirection() throws IOException {
        writeHistory("CdtDbtInd", "DBIT", "CRDT");

        assertThat(load(ReadOptions.NONE)).isTrue();
        assertThat(savedIds()).hasSize(2);
    }

    @Test
    void aPayeesCountryUnderAnotherNameIsNotDropped() throws IOException {
        writeHistory("beneficiary_country", "KP");

        assertThatThrownBy(() -> load(ReadOptions.NONE)).hasMessageContaining("payee_country=beneficiary_country");
        assertThat(load(mapped(Map.of("payee_country", "beneficiary_country")))).isTrue();

        assertThat(saved)
                .map(event -> ((Event.History) event).transfer().payeeCountry())
                .containsExactly("KP");
    }

    @Test
    void norIsItBesideAnEmptyCell() throws IOException {
        var file = Files.writeString(dir.resolve("live.csv"), """
                id,payer,payee,amount,payee_country,beneficiary_country
                T1,A,B,5,,IR
                T2,A,B,5,DE,IR
                T3,A,B,5,,
                """);
        var rows = new ArrayList<TableRow>();

        new Table(new DataFile(file), FileKind.LIVE, ReadOptions.NONE, TransferReaderTest.PARSER)
                .passOverAll(rows::add);

        assertThat(rows).map(TableRow::isValid).containsExactly(false, true, true);
    }

    @Test
    void aTimeThatItsZoneHadTwiceNeedsAnOffset() throws IOException {
        var file = Files.writeString(dir.resolve("live.csv"), """
                id,payer,payee,amount,time,tz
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

    private static ReadOptions states(Set<String> kept, Set<String> skipped) {
        return with(new Meanings(Map.of(), kept, skipped, Set.of(), Optional.empty()));
    }

    private static ReadOptions mapped(Map<String, String> columns) {
        return new ReadOptions(columns, Optional.empty(), Optional.empty());
    }

    static ReadOptions with(Meanings meanings) {
        return new ReadOptions(
                Map.of(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                OptionalInt.empty(),
                false,
                Optional.empty(),
                false,
                Map.of(),
                meanings);
    }
}
