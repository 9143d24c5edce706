package ringwatch.tools.dataset;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Times;
import ringwatch.tools.dataset.ReadOptions.DateOrder;
import ringwatch.tools.dataset.ReadOptions.DecimalMark;
import ringwatch.tools.dataset.ReadOptions.EpochUnit;

class TableTest {
    private static final String HEADER = "id,payer,payee,amount,time\n";
    private static final String ROW = "T1,A,B,1234.50,2026-06-13T21:05:00Z";
    private static final String MEANING = "T1 A>B 123450 2026-06-13T21:05:00.000000Z";

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(
            strings = {
                HEADER + ROW,
                "\uFEFFid,payer,payee,amount,time\r\n" + ROW + "\r\n\r\n",
                "id,payer,payee,amount,time\r" + ROW + "\r",
                "Transfers, June\n\n" + HEADER + "  \n" + ROW + "\n,,,,\n",
                "\"Export\" of June\n" + HEADER + ROW,
                "sep=;\nID ;Payer;PAYEE;Amount;Time;\nT1;A;B;1.234,5;13.06.2026 21:05;\n",
                "time\tnote\tamount\tpayee\tpayer\tid\n6/13/2026 9:05:00 PM\ta, b\t1 234,50\tB\tA\tT1\n",
                "id, payer, payee, amount, time\nT1, \"A\", B, \"1,234.5\", 2026-06-13 23:05:00 +0200\n",
                "\"id\",\"payer\",\"payee\",\"amount\",\"time\"\nT1,A,B,\"1234,50\",13 Jun 2026 21:05 UTC\n",
                "id,payer,payee,amount,time,Payee Country,note\n" + ROW + ",null,\"two\nlines\"\n",
                HEADER + "T1,A,B,1'234.50,20260613T210500Z",
                HEADER + "T1,A,B,1234.5,\"June 13, 2026 21:05:00\"",
                HEADER + "T1,A,B,1234.5,2026/6/13 21:05:00.000",
                HEADER + "T1,A,B,1234.5,2026-06-13 23:05 CEST",
                HEADER + "T1,A,B,1234.5,6/13/2026 2:05 PM (PDT)",
                HEADER + "T1,A,B,1234.5,2026-06-13T23:05:00 GMT+02:00",
                HEADER + "T1,A,B,1234.5,2026-06-13T23:05+02:00[Europe/Berlin]",
                HEADER + "T1,A,B,1234.5,2026-06-13T21:05:00Z[UTC]",
                HEADER + "T1,A,B,1234.5,2026-06-13T23:05:00 MESZ",
                HEADER + "T1,A,B,1234.5,2026-06-14 02:35:00 +0530 IST",
                HEADER + "T1,A,B,1234.5,13.06.2026 22:05 Europe/London",
                "id;payer;payee;amount;time\nT1;A;B;1234.50;2026-06-13 21:05;\n",
                "id,payer,payee,amount,time,currency\n" + ROW + ",Euro,\n",
                "id,payer,payee,amount,time,Currency,TimeZone\nT1,A,B,1234.5,2026-06-13 14:05,978,PDT",
            })
    void readsTheSameTransferHoweverItWasSaved(String text) throws IOException {
        assertThat(read(text)).containsExactly(MEANING);
    }

    @Test
    void readsUtf16ButRefusesBytesThatAreNotText() throws IOException {
        assertThat(read((HEADER + ROW).getBytes(UTF_16), ReadOptions.NONE)).containsExactly(MEANING);
        assertThat(read((HEADER + "T0,MÜLLER,B,1,\n" + ROW).getBytes(ISO_8859_1), ReadOptions.NONE))
                .satisfiesExactly(
                        bad -> assertThat(bad).startsWith("2: payer").contains("UTF-8"),
                        good -> assertThat(good).isEqualTo(MEANING));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "T0,A,B,12,50,2026-06-13T21:05:00Z | 6 cells",
                "T0,A,B,12 | 4 cells",
                "T0,\"A,B,12,2026-06-13T21:05:00Z | quote",
                "T0,\"A\"x,B,12,2026-06-13T21:05:00Z | quote",
                "T0,A,B,\"1,2,3\",2026-06-13T21:05:00Z | amount",
                "T0,A,B,1.2E+3,2026-06-13T21:05:00Z | amount",
                "T0,A,B,1.50000025E+06,2026-06-13T21:05:00Z | no exponent",
                "T0,A,B,12,2026-06-13 | time",
                "T0,A,B,12,31.02.2026 10:00 | time",
                "T0,A,B,12,2026-06-13 13:00 PM | time",
                "T0,A,B,12,01/02/2026 10:00 | --date-order",
                "T0,A,B,12,2026-06-13 13:00 IST | --zone IST=",
                "T0,A,B,12,2026-06-13 13:00 CET | --zone CET=",
                "T0,A,B,12,2026-06-13 13:00, | 6 cells",
            })
    void namesTheLineAndCauseOfABadRowAndReadsOn(String row, String cause) throws IOException {
        var read = read(HEADER + ROW + "\n\n" + row + "\n" + ROW + "\nT2,A,B,x,\n");

        assertThat(read).hasSize(4).startsWith(MEANING).element(2).isEqualTo(MEANING);
        assertThat(read.get(1)).startsWith("4: ").contains(cause);
        assertThat(read.get(3)).startsWith("6: amount");
    }

    @Test
    void takesAConventionFromAnyRowThatShowsItOrFromTheUserAndNeverGuesses() throws IOException {
        var unclear = "id;payer;payee;amount;time\n" + "T1;A;B;1.200;01/02/2026 10:00\n".repeat(1500);
        var stated = new ReadOptions(Map.of(), Optional.of(DecimalMark.POINT), Optional.of(DateOrder.MDY));

        assertThat(read(unclear).getFirst()).contains("--decimal-mark");
        assertThat(read(unclear + "T2;A;B;0,5;13/02/2026 10:00").getFirst())
                .isEqualTo("T1 A>B 120000 2026-02-01T10:00:00.000000Z");
        assertThat(read(unclear + "T2;A;B;0,5;\nT3;A;B;0.5;13/02/2026 10:00").getFirst())
                .contains("--decimal-mark");
        assertThat(read(unclear.getBytes(UTF_8), stated).getFirst())
                .isEqualTo("T1 A>B 120 2026-01-02T10:00:00.000000Z");
    }

    @Test
    void aPointBeforeThreeDigitsIsDecimalWithoutAHintOnlyInACurrencyOfThreeDecimals() throws IOException {
        var text = HEADER + "T1,A,B,1.200,\nT2,A,B,250,";
        var dinars = new ReadOptions(
                Map.of(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                OptionalInt.empty(),
                false,
                Optional.empty(),
                true,
                Map.of(),
                Meanings.NONE);

        assertThat(read(text).getFirst()).contains("--decimal-mark");
        assertThat(read(text.getBytes(UTF_8), dinars).getFirst()).startsWith("T1 A>B 120 ");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "+3.000",
                "+ 3.000",
                "3.000                                         ",
                "\u00a03.000\u00a0",
                "+3000,00",
                "+3.000,00"
            })
    void aSignOrPaddingDoesNotChangeAnAmount(String amount) throws IOException {
        var text = "id;payer;payee;amount;time\nT1;A;B;" + amount + ";\n";
        var comma = new ReadOptions(Map.of(), Optional.of(DecimalMark.COMMA), Optional.empty());

        assertThat(read(text + "T2;A;B;+0,50;").getFirst()).startsWith("T1 A>B 300000 ");
        assertThat(read(text.getBytes(UTF_8), comma).getFirst()).startsWith("T1 A>B 300000 ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"003.000", "1234.500", "++3.000", "+ +3.000"})
    void aPointThatMayMarkThousandsIsNeverDecimalAgainstTheUsersWord(String amount) throws IOException {
        var comma = new ReadOptions(Map.of(), Optional.of(DecimalMark.COMMA), Optional.empty());

        assertThat(read((HEADER + "T1,A,B," + amount + ",").getBytes(UTF_8), comma)
                        .getFirst())
                .startsWith("2: amount");
    }

    @Test
    void aDateWithDotsHasItsDayFirstUnlessTheUserSaysOtherwiseOrTheFileCastsDoubt() throws IOException {
        var text = HEADER + "T1,A,B,5,06.03.2026 10:00\n";
        var monthFirst = new ReadOptions(Map.of(), Optional.empty(), Optional.of(DateOrder.MDY));

        assertThat(read(text).getFirst()).contains("2026-03-06");
        assertThat(read(text.getBytes(UTF_8), monthFirst).getFirst()).contains("2026-06-03");
        assertThat(read(text + "T2,A,B,5,06.13.2026 10:00").getFirst()).contains("--date-order");
        assertThat(read(text + "T2,A,B,5,06.13.2026 10:00\nT3,A,B,5,13.06.2026 10:00")
                        .getFirst())
                .contains("--date-order");
    }

    @Test
    void aFileInOrderOfTimeThatStartsOnNewYearsDayShowsItsDateOrderLater() throws IOException {
        var firstDay = HEADER + "T1,A,B,5,01/01/2026 10:00\n".repeat(1500);

        assertThat(read(firstDay + "T2,A,B,5,02/01/2026 10:00\nT3,A,B,5,13/01/2026 10:00"))
                .element(1500)
                .isEqualTo("T2 A>B 500 2026-01-02T10:00:00.000000Z");
    }

    @Test
    void mapsOtherHeadersAndSaysWhichIsMissing() throws IOException {
        var text = "id,fromId,payer,amount,time\n" + ROW;
        var mapping = Map.of("payer", "FromID", "payee", "payer");

        assertThat(read(text.getBytes(UTF_8), new ReadOptions(mapping, Optional.empty(), Optional.empty())))
                .containsExactly(MEANING);
        assertThatThrownBy(() -> read(text)).hasMessageContainingAll("live.csv:1", "--column payee=NAME");
        assertThatThrownBy(() -> read("id,payer,payee,amount,Amount\n")).hasMessageContaining("two columns");
        assertThatThrownBy(() -> read("")).hasMessageContaining("empty");
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 1200})
    void aCellThatReadsBothWaysFollowsTheWholeFileWhateverItsLength(int rows) throws IOException {
        var unclear = "T0,A,B,3.000,01/02/2026 10:00\n";
        var between = "T,A,B,50,\n".repeat(rows);
        var european = "T1,C,D,\"12,50\",13/02/2026 10:00\n";
        var meaning = "T0 A>B 300000 2026-02-01T10:00:00.000000Z";

        assertThat(read(HEADER + unclear + between + european).getFirst()).isEqualTo(meaning);
        assertThat(read(HEADER + between + unclear + european)).contains(meaning);
        assertThat(read(HEADER + unclear + european + between + "T2,A,B,0.5,").getFirst())
                .contains("--decimal-mark");
        assertThat(read(HEADER + unclear + european + between + "T2,A,B,5,02/13/2026 10:00")
                        .getFirst())
                .contains("--date-order");
    }

    @Test
    void takesColumnsByPlaceJoinsThemAndNumbersTheRows() throws IOException {
        var text = """
                Payments
                Time,Date,From Bank,Account,To Bank,Account,Amount Paid
                10:00:01,2022-10-07,010,8000E12,020,8A00E20,5
                10:00:02,2022-10-07,010,,020,8A00E20,5
                """;
        var mapping = Map.of(
                "id",
                "'a+b'+#line",
                "payer",
                "From Bank+#4",
                "payee",
                "To Bank + #6",
                "amount",
                "Amount Paid",
                "time",
                "Date+Time");

        assertThat(read(text, mapping))
                .containsExactly(
                        "a+b:3 010:8000E12>020:8A00E20 500 2022-10-07T10:00:01.000000Z",
                        "4: payer: missing, expected 1 to 64 printable characters");
        assertThatThrownBy(() -> read("payer,payee,amount\n")).hasMessageContaining("#line");
        assertThatThrownBy(() -> read("id,Account,Account,amount\n", Map.of("payer", "Account", "payee", "#3")))
                .hasMessageContainingAll("two columns", "#2", "#3");
        assertThatThrownBy(() -> read(ROW, Map.of("id", "#1", "payer", "#2", "payee", "#3", "amount", "#4")))
                .hasMessageContaining("no header");
        assertThat(read(HEADER + "T1,A,B,5,10:00:01").getFirst()).contains("time=DATE+TIME");
    }

    @ParameterizedTest
    @CsvSource({
        "1.0E7, 1000000000",
        "1.000000023E7, 1000000023",
        "'1,00,000.00', 10000000",
        "'12,34,56,789', 12345678900"
    })
    void readsAmountsAsJavaAndIndiaWriteThem(String amount, long minor) throws IOException {
        assertThat(read(HEADER + "T1,A,B,\"" + amount + "\",").getFirst()).startsWith("T1 A>B " + minor + " ");
    }

    @Test
    void readsNumbersAsTimesAndInexactAmountsOnlyWhenToldHow() throws IOException {
        var text = HEADER + "T1,A,B,90.126456789,1772359201000\nT2,A,B,1.5e+07,1772359201000.5\nT3,A,B,5,1772359201\n";
        var told = new ReadOptions(
                Map.of(),
                Optional.empty(),
                Optional.empty(),
                Optional.of(EpochUnit.MS),
                OptionalInt.of(2),
                true,
                Optional.empty(),
                false,
                Map.of(),
                Meanings.NONE);

        assertThat(read(text.getBytes(UTF_8), told))
                .satisfiesExactly(
                        row -> assertThat(row).isEqualTo("T1 A>B 9013 2026-03-01T10:00:01.000000Z"),
                        row -> assertThat(row).isEqualTo("T2 A>B 1500000000 2026-03-01T10:00:01.000500Z"),
                        row -> assertThat(row).contains("Check --time-unit"));
        assertThat(read(text))
                .satisfiesExactly(
                        row -> assertThat(row).contains("at most 2 decimals"),
                        row -> assertThat(row).contains("--exact-exponents"),
                        row -> assertThat(row).contains("give --time-unit"));
    }

    private List<String> read(String text, Map<String, String> mapping) throws IOException {
        return read(text.getBytes(UTF_8), new ReadOptions(mapping, Optional.empty(), Optional.empty()));
    }

    @Test
    void refusesARowPastTheLimit() {
        var endless = HEADER + "T0,\"" + "x".repeat(3 * CsvLines.MAX_RECORD_CHARS);

        assertThatThrownBy(() -> read(endless)).hasMessageContainingAll("live.csv:2", "limit");
    }

    private List<String> read(String text) throws IOException {
        return read(text.getBytes(UTF_8), ReadOptions.NONE);
    }

    private List<String> read(byte[] bytes, ReadOptions options) throws IOException {
        var parser = new EventParser(Currency.getInstance("EUR"), ZoneOffset.UTC);
        var table =
                new Table(new DataFile(Files.write(dir.resolve("live.csv"), bytes)), FileKind.LIVE, options, parser);
        var read = new ArrayList<String>();
        try (var rows = table.rows()) {
            for (var row = rows.next(); row != null; row = rows.next()) {
                try {
                    var t = parser.transfer(row);
                    read.add("%s %s>%s %d %s"
                            .formatted(t.id(), t.payer(), t.payee(), t.amountMinor(), Times.format(t.timeMicros())));
                } catch (BadInput e) {
                    read.add(row.line() + ": " + e.getMessage());
                }
            }
        }
        return read;
    }
}
