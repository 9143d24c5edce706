package ringwatch.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import ringwatch.base.model.Chunk;
import ringwatch.base.wire.Codec;

class RepeatsTest {
    @Test
    void madeUpFilesRunOutOfRoomAndKnownChunksDoNot() {
        var repeats = new Repeats(LedgerState.Seen.NOTHING);
        int files = 0;
        while (repeats.hasRoomFor(new Chunk("file" + files, 999_999))) {
            repeats.take(new Chunk("file" + files++, 999_999));
        }

        var restored = new Repeats(repeats.state());
        assertThat(files).isEqualTo(134);
        assertThat(Codec.of(LedgerState.Seen.class).encode(repeats.state())).hasSizeLessThan(17 << 20);
        assertThat(restored.hasRoomFor(new Chunk("another", 999_999))).isFalse();
        assertThat(restored.hasRoomFor(new Chunk("file0", 7))).isTrue();
    }
}
