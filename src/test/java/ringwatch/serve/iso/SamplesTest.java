package ringwatch.serve.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.transform.stream.StreamSource;
import javax.xml.validation.SchemaFactory;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Times;

/** Messages that other projects published, and the ISO schemas. */
@Tag("samples")
class SamplesTest {
    private static final Path SAMPLES = Path.of("../shared/samples");

    static Stream<String> files() throws IOException {
        return expected().map(row -> row.get("file")).distinct();
    }

    @ParameterizedTest
    @MethodSource("files")
    void givesTheExpectedTransfersAndAValidReport(String file) throws Exception {
        var report = read(Files.readAllBytes(SAMPLES.resolve("pacs008").resolve(file)));
        var rows = expected().filter(row -> row.get("file").equals(file)).toList();

        assertThat(report.items()).hasSameSizeAs(rows);
        for (int i = 0; i < rows.size(); i++) {
            check(report.items().get(i), rows.get(i), i);
        }
        validate(report, new Status(Status.Code.ACCP, "approve", ""));
    }

    @Test
    void theReportIsValidWhateverTheMessageHeld() throws Exception {
        var odd = Messages.transaction("x".repeat(36), "1")
                .replace("NOTPROVIDED", "a&lt;b&#1;")
                .replace("</PmtId>", "<UETR>not-one</UETR></PmtId>");
        var report = read(("<?xml version='1.1'?>" + Messages.document("", odd)).getBytes(UTF_8));
        for (var code : Status.Code.values()) {
            validate(report, new Status(code, "invalid", "<&>😀".repeat(100)));
        }
    }

    @Test
    void theReportOnAClearingFileIsValid() throws Exception {
        for (var version : List.of("02", "08", "13")) {
            var one = Messages.document("M1", Messages.transaction("T", "1")).replace("001.08", "001." + version);
            var file = "<File>" + one + "<PmtRtr/>" + one.replace("M1", "M2") + "</File>";
            validate(read(file.getBytes(UTF_8)), new Status(Status.Code.RJCT, "invalid", "cause"));
        }
    }

    private static void check(Item transaction, Map<String, String> row, int earlier) {
        var currency = Currency.getInstance(row.get("currency"));
        var parser = new EventParser(currency, ZoneOffset.UTC);
        if (row.get("payer_account").isEmpty() || row.get("payee_account").isEmpty()) {
            assertThatThrownBy(() -> parser.transfer(transaction))
                    .isInstanceOf(BadInput.class)
                    .hasMessageContaining(row.get("payer_account").isEmpty() ? "DbtrAcct" : "CdtrAcct");
            return;
        }
        var transfer = parser.transfer(transaction);
        assertThat(transfer.id()).hasToString(row.get(row.get("uetr").isEmpty() ? "tx_id" : "uetr"));
        assertThat(transfer.payer()).hasToString(account(row, "payer"));
        assertThat(transfer.payee()).hasToString(account(row, "payee"));
        assertThat(BigDecimal.valueOf(transfer.amountMinor(), 2)).isEqualByComparingTo(row.get("amount"));
        var time = row.get(row.get("accepted").isEmpty() ? "created" : "accepted");
        assertThat(transfer.timeMicros())
                .isEqualTo(
                        Times.parse(time, ZoneOffset.UTC) + (row.get("accepted").isEmpty() ? earlier : 0));
        assertThat(transfer.payeeCountry() == null ? "" : transfer.payeeCountry())
                .isEqualTo(row.get("payee_agent_country"));
    }

    /** No country has IBANs that start with US. */
    private static String account(Map<String, String> row, String party) {
        var account = row.get(party + "_account");
        boolean iban = account.matches("(?!US)[A-Z]{2}\\d\\d.+");
        return (iban ? account : row.get(party + "_agent").replaceFirst("(?<=^.{8})XXX$", "") + ":" + account)
                .toUpperCase(Locale.ROOT);
    }

    static Pacs002Writer.Report read(byte[] xml) {
        var transactions = new ArrayList<Item>();
        var parser = new EventParser(Currency.getInstance("EUR"), ZoneOffset.UTC);
        int version = Pacs008Reader.read(new ByteArrayInputStream(xml), parser, transactions::add)
                .version();
        return new Pacs002Writer.Report("R1", 0, version, transactions);
    }

    static void validate(Pacs002Writer.Report report, Status status) throws Exception {
        var out = new ByteArrayOutputStream();
        Pacs002Writer.write(report, Collections.nCopies(report.items().size(), status), out);
        SchemaFactory.newDefaultInstance()
                .newSchema(SAMPLES.resolve("xsd/pacs.002.001." + report.ownVersion() + ".xsd")
                        .toFile())
                .newValidator()
                .validate(new StreamSource(new ByteArrayInputStream(out.toByteArray())));
    }

    private static Stream<Map<String, String>> expected() throws IOException {
        var lines = Files.readAllLines(SAMPLES.resolve("pacs008/expected.csv")).stream()
                .map(line -> List.of(line.split(",", -1)))
                .toList();
        var names = lines.getFirst();
        return lines.stream()
                .skip(1)
                .map(cells ->
                        IntStream.range(0, names.size()).boxed().collect(Collectors.toMap(names::get, cells::get)));
    }
}
