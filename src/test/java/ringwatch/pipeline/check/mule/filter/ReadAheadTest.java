package ringwatch.pipeline.check.mule.filter;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.store.reference.Span;

class ReadAheadTest {
    @Test
    void makesRoomByDroppingItsOldestReadsAndNeverTheLatest() {
        var notices = new Notices(this);
        notices.isCurrent = true;
        notices.through = 0;
        var ahead = new ReadAhead(new Keys(1, 4), notices);

        for (int i = 0; i < 5000; i++) {
            ahead.start(null, Level.MULE, Name.of("M" + i), _ -> {});
            assertThat(ahead.find(Level.Kind.ACCOUNT, Name.of("M" + Math.max(0, i - 100)), Span.at(0)))
                    .isNotNull();
        }

        assertThat(ahead.find(Level.Kind.ACCOUNT, Name.of("M0"), Span.at(0))).isNull();
    }
}
