package ringwatch.pipeline.announce;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import ringwatch.cluster.ledger.Proposal;
import ringwatch.cluster.uplink.Uplink;

class AnnouncerTest {
    @Test
    void aFloodOfVoidsIsAnnouncedInNoticesThatFitTheLog() {
        long last = 1_200_001;
        long[] voids = LongStream.rangeClosed(1, last / 2).map(i -> 2 * i).toArray();
        var announcer = new Announcer(1);
        announcer.onReport(0, new Uplink.Held(new long[] {1}, 0, last, voids));

        var listed = LongStream.builder();
        long announced = 0;
        while (announced < last) {
            var notice = announcer.notice(announced, last).orElseThrow();
            assertThat(Proposal.CODEC.encode(notice).length).isLessThan(512 << 10);
            assertThat(notice.from()).isEqualTo(announced);
            assertThat(Arrays.stream(notice.voids()).max().orElse(0)).isLessThanOrEqualTo(notice.through());
            Arrays.stream(notice.voids()).forEach(listed);
            announced = notice.through();
        }
        assertThat(listed.build().toArray()).isEqualTo(voids);
    }
}
