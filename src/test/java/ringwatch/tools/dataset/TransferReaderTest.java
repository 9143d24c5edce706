package ringwatch.tools.dataset;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Currency;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.input.EventParser;

class TransferReaderTest {
    private static final EventParser PARSER = new EventParser(Currency.getInstance("EUR"), ZoneOffset.UTC);

    @Test
    void namesTheColumnsThatItLeavesOut(@TempDir Path dir) throws IOException {
        var file = Files.writeString(
                dir.resolve("live.csv"), "id,payer,payee,amount,timestamp,country\nT1,A,B,5,2026-06-13T21:05:00Z,KP\n");
        var entries = new ArrayList<TransferReader.Entry>();
        var notes = new ArrayList<String>();

        new TransferReader(new DataFile(file), PARSER, entries::add, notes::add).read(ReadOptions.NONE);

        assertThat(entries).hasSize(1);
        assertThat(notes).containsExactly("live.csv: ignoring the columns timestamp, country");
    }

    @Test
    void refusesOptionsThatItWouldIgnore(@TempDir Path dir) throws IOException {
        var file = Files.writeString(
                dir.resolve("live.ndjson"), "{\"id\":\"T\",\"payer\":\"A\",\"payee\":\"B\",\"amount\":\"3.000\"}");
        var entries = new ArrayList<TransferReader.Entry>();
        var reader = new TransferReader(new DataFile(file), PARSER, entries::add, _ -> {});
        var comma = new ReadOptions(Map.of(), Optional.of(ReadOptions.DecimalMark.COMMA), Optional.empty());

        assertThatThrownBy(() -> reader.read(comma)).hasMessageContaining("only to CSV");
        assertThat(entries).isEmpty();
    }
}
