package ringwatch.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.loop.Nanos;

/** Runs the bound against a model cluster: a fixed delay, and one queue that decides ten transfers a millisecond. */
class AdmissionTest {
    private static final int CAPACITY_PER_MILLI = 10;

    private record Sent(String sender, long atMillis) {}

    private final Admission admission = new Admission(600, 0);
    private final ArrayDeque<Sent> queue = new ArrayDeque<>();
    private final Map<String, Integer> refused = new HashMap<>();
    private final List<Long> tookMillis = new ArrayList<>();
    private long nowMillis;
    private long delayMillis = 20;

    @Test
    void aShortStallRefusesNobody() {
        run(2_000, Map.of("bank", 5), CAPACITY_PER_MILLI);
        run(80, Map.of("bank", 5), 0);
        run(2_000, Map.of("bank", 5), CAPACITY_PER_MILLI);

        assertThat(refused).isEmpty();
    }

    @Test
    void sendersThatWaitedForAStartGetInByDegrees() {
        admission.onRefusedWhileAllStart();

        run(2_000, Map.of("bank", 5), 1);
        assertThat(tookMillis).hasSizeGreaterThan(200).allMatch(took -> took < 50);

        run(8_000, Map.of("bank", 5), CAPACITY_PER_MILLI);
        refused.clear();
        run(1_000, Map.of("bank", 5), CAPACITY_PER_MILLI);
        assertThat(refused).isEmpty();
    }

    @Test
    void underTenTimesTheLoadItStaysBusyAndInTimeAndThenRecovers() {
        overload(Map.of("bank", 100));
        assertThat(tookMillis).hasSizeGreaterThan(27_000).allMatch(took -> took < 130);

        run(1_500, Map.of("bank", 5), CAPACITY_PER_MILLI);
        refused.clear();
        run(2_000, Map.of("bank", 8), CAPACITY_PER_MILLI);
        assertThat(refused).isEmpty();
    }

    @Test
    void slowMachinesAreKeptBusyToo() {
        delayMillis = 70;
        overload(Map.of("bank", 100));

        assertThat(tookMillis).hasSizeGreaterThan(27_000).allMatch(took -> took < 130);
    }

    @Test
    void aFloodDoesNotStarveAQuietBank() {
        overload(new TreeMap<>(Map.of("flood", 100, "quiet", 1)));

        assertThat(refused).containsOnlyKeys("flood");
    }

    private void overload(Map<String, Integer> perMilli) {
        run(2_000, perMilli, CAPACITY_PER_MILLI);
        tookMillis.clear();
        refused.clear();
        run(3_000, perMilli, CAPACITY_PER_MILLI);
    }

    private void run(int millis, Map<String, Integer> perMilli, int capacity) {
        for (long end = nowMillis + millis; nowMillis < end; nowMillis++) {
            for (int i = 0;
                    i < capacity && !queue.isEmpty() && nowMillis - queue.element().atMillis >= delayMillis;
                    i++) {
                var sent = queue.remove();
                tookMillis.add(nowMillis - sent.atMillis);
                admission.onAnswered(sent.sender, Nanos.millis(nowMillis - sent.atMillis));
            }
            perMilli.forEach((sender, count) -> IntStream.range(0, count).forEach(_ -> send(sender)));
            admission.tick(Nanos.millis(nowMillis));
        }
    }

    private void send(String sender) {
        if (admission.admits(sender, 1)) {
            admission.onLetIn(sender, 1);
            queue.add(new Sent(sender, nowMillis));
        } else {
            refused.merge(sender, 1, Integer::sum);
        }
    }
}
