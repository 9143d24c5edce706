package ringwatch.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.ImportTrail;
import ringwatch.base.wire.Codec;

class ImportedFilesTest {
    private static final Codec<LedgerState.Seen> SEEN = Codec.of(LedgerState.Seen.class);
    private static final String DIALECT = "d".repeat(527);

    private ImportedFiles files = new ImportedFiles(LedgerState.Seen.NOTHING);
    private int format = 6;
    private int count;

    @Test
    void madeUpFilesRunOutOfRoomInFormat6AndKnownChunksDoNot() {
        while (files.hasRoomFor(new Chunk(digest(count), 999_999), format)) {
            files.take(new Chunk(digest(count++), 999_999));
        }

        assertThat(count).isEqualTo(134);
        assertThat(restart()).isLessThan(17 << 20);
        assertThat(files.hasRoomFor(new Chunk("another", 999_999), format)).isFalse();
        assertThat(files.hasRoomFor(new Chunk(digest(0), 7), format)).isTrue();
    }

    @Test
    void aClusterThatFormat6HasFilledHoldsTheStatedNumberAfterTheUpgrade() {
        while (imports()) {
            assertThat(count).isLessThan(30_000);
        }
        assertThat(count).isEqualTo(21_210);
        restart();

        format = 7;
        while (count < 120_000) {
            assertThat(imports()).isTrue();
        }

        assertThat(restart()).isLessThan(20 << 20);
        assertThat(files.chunksOf(digest(0))).containsExactly(0);
        assertThat(files.of(digest(0)).map(ImportTrail::dialect)).contains(DIALECT);
    }

    @Test
    void theOldestFilesMakeRoomAndARestartForgetsTheSame() {
        format = 7;
        var unbroken = importAll(false);
        var restarted = importAll(true);

        assertThat(restarted).isEqualTo(unbroken).hasSizeLessThan(21 << 20);
        assertThat(files.of(digest(0))).isEmpty();
        assertThat(files.hasChunkOf(digest(0))).isFalse();
        assertThat(files.hasChunkOf(digest(count - 110_000))).isTrue();
    }

    private byte[] importAll(boolean restarts) {
        files = new ImportedFiles(LedgerState.Seen.NOTHING);
        for (count = 0; count < 140_000; ) {
            assertThat(imports()).isTrue();
            if (restarts && count == 125_000) {
                restart();
            }
        }
        return SEEN.encode(files.state(List.of(), format));
    }

    private boolean imports() {
        var digest = digest(count);
        files.begin(new Event.ImportBegan(digest, 0, DIALECT), 2L * count + 1, format);
        if (files.of(digest).isEmpty() || !files.hasRoomFor(new Chunk(digest, 0), format)) {
            return false;
        }
        files.take(new Chunk(digest, 0));
        files.onSaved(digest, 2L * ++count, format);
        return true;
    }

    private int restart() {
        var bytes = SEEN.upTo(format).encode(files.state(List.of(), format));
        files = new ImportedFiles(SEEN.decode(bytes));
        return bytes.length;
    }

    private static String digest(int number) {
        return "3-%064x-0".formatted(number * 0x9E3779B97F4A7C15L);
    }
}
