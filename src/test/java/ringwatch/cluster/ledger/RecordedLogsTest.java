package ringwatch.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.esotericsoftware.kryo.io.Input;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

/**
 * The ledger of 0.3.0 applied these logs of formats 1 to 5 in that release's own tests. A ledger that makes anything else of them would
 * part from that release's nodes during an upgrade, and restore its archives wrongly.
 */
class RecordedLogsTest {
    private static final Path LOGS = Path.of("src/test/resources/stored/0.3.0-logs.gz");

    @Test
    void everyEntryHasTheEffectThatItHadThen() throws IOException {
        var logs = read();

        assertThat(logs).isNotEmpty().allSatisfy(log -> {
            int first = Arrays.mismatch(log.replay().toArray(), log.sums().toArray());
            assertThat(first < 0 ? null : log.entries().get(first).open())
                    .as(
                            "the first entry that differs, or ends a stretch whose state does, in a story of %s",
                            log.story())
                    .isNull();
        });
    }

    private static List<RecordedLog> read() throws IOException {
        var logs = new ArrayList<RecordedLog>();
        try (var file = new GZIPInputStream(Files.newInputStream(LOGS));
                var in = new Input(file.readAllBytes())) {
            while (!in.end()) {
                logs.add(RecordedLog.CODEC.read(in));
            }
        }
        return logs;
    }
}
