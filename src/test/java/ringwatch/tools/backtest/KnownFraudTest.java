package ringwatch.tools.backtest;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import ringwatch.base.input.EventParser;
import ringwatch.tools.dataset.FileOptions;

class KnownFraudTest {
    private static final Map<String, Long> SAVED = Map.of("T1", 7L, "bank:ü,2", 3L);

    @TempDir
    Path folder;

    @Test
    void aSpreadsheetsFileNamesTheSameTransfersAsAPlainOne() throws IOException {
        for (var charset : List.of(UTF_8, UTF_16LE)) {
            var fraud = read(
                    "\uFEFFNote, ID\r\nx, T1 \r\n\r\n\"a\nb\",\"bank:ü,2\"\r\nagain,T1\r\n,\r\n",
                    charset,
                    "--ignore-column=note");

            assertThat(fraud.positions()).containsExactly(3L, 7L);
            assertThat(fraud.problems()).isEmpty();
        }
    }

    @Test
    void aRowThatNamesNoTransferIsNamedByItsLine() throws IOException {
        assertThat(read("id,note\nT1,\nT9,\n,lost\n", UTF_8, "--ignore-other-columns")
                        .problems())
                .satisfiesExactly(
                        problem -> assertThat(problem).contains("fraud.csv:3", "T9"),
                        problem -> assertThat(problem).contains("fraud.csv:4"));
    }

    @Test
    void aColumnThatMaySayWhichAreFraudIsNotPassedOver() throws IOException {
        var text = "id;confirmed\nT1;yes\nbank:ü,2;no\n";

        assertThatThrownBy(() -> read(text, UTF_8)).hasMessageContaining("unknown column confirmed");
        assertThat(read(text, UTF_8, "--keep-state=confirmed=yes", "--skip-state=confirmed=no")
                        .positions())
                .containsExactly(7L);
    }

    @Test
    void aFileOfAnotherShapeIsRefusedWithTheCause() throws IOException {
        assertThatThrownBy(() -> read("", UTF_8)).hasMessageContaining("no header");
        assertThatThrownBy(() -> read("ref\nT1\n", UTF_8)).hasMessageContaining("--column id=NAME");
        assertThat(read("id\nT1,T2\n", UTF_8).problems())
                .singleElement()
                .asString()
                .contains("2 cells");
        assertThatThrownBy(() -> read("id\n" + "T1\n".repeat(KnownFraud.MAX_ROWS + 1), UTF_8))
                .hasMessageContaining("Split it");
    }

    private KnownFraud read(String text, Charset charset, String... arguments) throws IOException {
        var euro = Currency.getInstance("EUR");
        return KnownFraud.read(
                Files.writeString(folder.resolve("fraud.csv"), text, charset),
                CommandLine.populateCommand(new FileOptions(), arguments).options(euro),
                new EventParser(euro, ZoneOffset.UTC),
                id -> Optional.ofNullable(SAVED.get(id)));
    }
}
