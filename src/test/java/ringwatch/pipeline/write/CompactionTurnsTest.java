package ringwatch.pipeline.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.store.Compaction;

class CompactionTurnsTest {
    private static final long PERIOD_MICROS = 30_000_000;

    @ParameterizedTest
    @ValueSource(ints = {3, 5, 6})
    void eachCopyBeginsOnceInFifteenCheckpointsAndNoTwoWithinAMinute(int count) {
        var beginnings = new TreeMap<Long, Integer>();
        for (int own = 0; own < count; own++) {
            var turns = new CompactionTurns();
            var last = Compaction.NOW;
            for (long checkpoint = 14; checkpoint < 60; checkpoint++) {
                long micros = checkpoint * PERIOD_MICROS + own * PERIOD_MICROS / count;
                var when = turns.next(new UpkeepTurns(own, count, PERIOD_MICROS), micros, 1_000_000);
                if (when == Compaction.NOW && last == Compaction.PUT_OFF) {
                    beginnings.put(micros, own);
                }
                last = when;
            }
        }

        assertThat(beginnings).hasSize(3 * count);
        beginnings
                .tailMap(beginnings.firstKey(), false)
                .forEach((micros, _) ->
                        assertThat(micros - beginnings.lowerKey(micros)).isGreaterThanOrEqualTo(2 * PERIOD_MICROS));
    }

    @Test
    void anImportWaitsForNoTurnAndWhatItLeavesIsMergedAtOnce() {
        var turns = new CompactionTurns();
        var said = new ArrayList<Compaction>();

        for (long events : new long[] {0, 1_000_000, 2_000_000, 2_000_000, 2_000_100}) {
            said.add(turns.next(new UpkeepTurns(1, 3, PERIOD_MICROS), 0, events));
        }

        assertThat(said)
                .containsExactly(
                        Compaction.PUT_OFF,
                        Compaction.WHEN_DUE,
                        Compaction.WHEN_DUE,
                        Compaction.NOW,
                        Compaction.PUT_OFF);
    }
}
