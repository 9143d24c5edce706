package ringwatch.tools.backtest;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KnownFraudTest {
    private static final Map<String, Long> SAVED = Map.of("T1", 7L, "bank:ü,2", 3L);

    @TempDir
    Path folder;

    @Test
    void aSpreadsheetsFileNamesTheSameTransfersAsAPlainOne() throws IOException {
        for (var charset : List.of(UTF_8, UTF_16LE)) {
            var fraud = read("\uFEFFNote, ID\r\nx, T1 \r\n\r\n\"a\nb\",\"bank:ü,2\"\r\nagain,T1\r\n,\r\n", charset);

            assertThat(fraud.positions()).containsExactly(3L, 7L);
            assertThat(fraud.problems()).isEmpty();
        }
    }

    @Test
    void aRowThatNamesNoTransferIsNamedByItsLine() throws IOException {
        assertThat(read("id,note\nT1,\nT9,\n,lost\n", UTF_8).problems())
                .satisfiesExactly(
                        problem -> assertThat(problem).contains("fraud.csv:3", "T9"),
                        problem -> assertThat(problem).contains("fraud.csv:4"));
    }

    @Test
    void aFileOfAnotherShapeIsRefusedWithTheCause() {
        assertThatThrownBy(() -> read("", UTF_8)).hasMessageContaining("one column id");
        assertThatThrownBy(() -> read("id;note\nT1;x\n", UTF_8)).hasMessageContainingAll("commas", "id;note");
        assertThatThrownBy(() -> read("id\nT1,T2\n", UTF_8)).hasMessageContaining("cannot be read as CSV");
        assertThatThrownBy(() -> read("id\n" + "T1\n".repeat(KnownFraud.MAX_ROWS + 1), UTF_8))
                .hasMessageContaining("Split it");
    }

    private KnownFraud read(String text, Charset charset) throws IOException {
        return KnownFraud.read(
                Files.writeString(folder.resolve("fraud.csv"), text, charset),
                id -> Optional.ofNullable(SAVED.get(id)));
    }
}
