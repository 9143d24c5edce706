package ringwatch.cluster.reads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;

class CopiesTest {
    private final Copies copies = new Copies();

    @Test
    void memoriesEndWhenAShardGoesOrComesBackButNotWhenOneIsNew() {
        assertThat(endsTenure(0b011)).isFalse();
        assertThat(endsTenure(0b001)).isTrue();
        assertThat(endsTenure(0b101)).isFalse();
        assertThat(endsTenure(0b111)).isTrue();
        assertThat(endsTenure(0b111)).isFalse();
    }

    private boolean endsTenure(long shards) {
        var before = copies.tenure();
        copies.setWhole(BitSet.valueOf(new long[] {shards}));
        return !copies.tenure().equals(before);
    }
}
