package ringwatch.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.loop.Nanos;

/**
 * Runs the bound against a model of one node among many. Answers take 50 to 90 ms with no queue, and the cluster or the senders
 * stall for 100 to 200 ms about every two seconds. A timeout is answered at once, and its check still takes its turn.
 */
class ManyMachinesTest {
    private static final double CAPACITY_PER_MILLI = 5;
    private static final int SEEDS = 20;

    private record Answer(long dueMillis, long sentMillis) {}

    private static final class Run {
        final SplittableRandom random;
        final int lines;
        final Admission admission = new Admission(600, 0);
        final PriorityQueue<Answer> underWay = new PriorityQueue<>(Comparator.comparingLong(Answer::dueMillis));
        final ArrayDeque<Long> atTheDoor = new ArrayDeque<>();
        long now;
        long stalledUntil;
        long sendersStalledUntil;
        double busyUntil;
        double strainMillis;
        double owed;
        long refused;
        long inTime;
        long stragglerMillis;

        Run(long seed, int lines) {
            this.random = new SplittableRandom(seed);
            this.lines = lines;
            admission.onLogTrip(Nanos.millis(12));
        }

        /** Counts anew. The rate changes evenly. */
        void offer(double fromPerMilli, double toPerMilli, int millis) {
            refused = 0;
            inTime = 0;
            for (int at = 0; at < millis; at++, now++) {
                if (now > Math.max(stalledUntil, sendersStalledUntil) + 500 && random.nextInt(2000) == 0) {
                    stalledUntil = now + random.nextLong(100, 201);
                }
                if (now > sendersStalledUntil + 500 && now > stalledUntil + 500 && random.nextInt(3000) == 0) {
                    sendersStalledUntil = now + random.nextLong(100, 201);
                }
                answer();
                reportStrain();
                admission.tick(Nanos.millis(now));
                owed += fromPerMilli + (toPerMilli - fromPerMilli) * at / millis;
                for (; owed >= 0 && now >= sendersStalledUntil; owed -= lines * random.nextDouble(2)) {
                    atTheDoor.add(now);
                }
                while (!atTheDoor.isEmpty()
                        && !admission.shouldWait("bank", lines, Nanos.millis(now - atTheDoor.element()))) {
                    atTheDoor.remove();
                    send();
                }
            }
        }

        /** As nodes do: the queue's wait, capped and smoothed, and heard four times a second. */
        void reportStrain() {
            strainMillis += (Math.clamp(busyUntil - (double) now, 0, 15) - strainMillis) / 1000;
            if (now % 250 == 0) {
                admission.onStrain((long) (strainMillis * Nanos.millis(1)));
            }
        }

        void answer() {
            while (now >= stalledUntil && !underWay.isEmpty() && underWay.element().dueMillis <= now) {
                long took = now - underWay.remove().sentMillis;
                inTime += took < 130 ? 1 : 0;
                admission.onAnswered("bank", Nanos.millis(took));
            }
        }

        void send() {
            if (!admission.admits("bank", lines)) {
                refused += lines;
                return;
            }
            admission.onLetIn("bank", lines);
            long way = random.nextLong(50, 91) + (stragglerMillis > 0 && random.nextInt(8) == 0 ? stragglerMillis : 0);
            for (int i = 0; i < lines; i++) {
                busyUntil = Math.max(busyUntil, (double) Math.max(now, stalledUntil)) + 1 / CAPACITY_PER_MILLI;
                underWay.add(new Answer(Math.min((long) busyUntil + way, now + 150), now));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 1", "1, 100", "2, 100"})
    void aSteadyLoadIsNeverRefused(int perMilli, int lines) {
        for (int seed = 0; seed < SEEDS; seed++) {
            assertThat(refusedOfSteadyLoad(seed, perMilli, lines))
                    .as("refused with seed %d", seed)
                    .isZero();
        }
    }

    /** The aim is none. This is a known limit, held to its size. */
    @Test
    void aHeavierLoadInLargeRequestsLosesOneRequestAtMost() {
        assertThat(IntStream.range(0, SEEDS)
                        .mapToLong(seed -> refusedOfSteadyLoad(seed, 3, 100))
                        .sum())
                .isLessThanOrEqualTo(100);
    }

    /** One answer in eight is slow with no queue at all. Refusing cannot cure that. From idle the aim is 30,000 too, and this holds a known limit to its size. */
    @ParameterizedTest
    @CsvSource({"3, 30000", "0, 15000"})
    void machinesWithASlowTailAreKeptBusyAndRecover(int perMilliBefore, int leastInTime) {
        for (int seed = 0; seed < SEEDS; seed++) {
            var run = new Run(seed, 1);
            run.stragglerMillis = 30;
            run.offer(0, perMilliBefore, 10_000);
            run.offer(10, 10, 10_000);
            run.offer(10, 10, 10_000);
            assertThat(run.inTime).as("in time with seed %d", seed).isGreaterThan(leastInTime);

            run.offer(3, 3, 3_000);
            run.offer(3, 3, 20_000);
            assertThat(run.refused).as("refused with seed %d", seed).isZero();
        }
    }

    private static long refusedOfSteadyLoad(long seed, int perMilli, int lines) {
        var run = new Run(seed, lines);
        run.offer(0, perMilli, 5_000);
        run.offer(perMilli, perMilli, 120_000);
        return run.refused;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aFloodFromIdleKeepsItBusyAndItRecoversWhenTheLoadFalls(int perMilli) {
        for (int seed = 0; seed < SEEDS; seed++) {
            var run = new Run(seed, 1);
            run.offer(50, 50, 2_000);
            run.offer(50, 50, 10_000);
            assertThat(run.inTime).as("in time with seed %d", seed).isGreaterThan(37_500);

            run.offer(perMilli, perMilli, 3_000);
            run.offer(perMilli, perMilli, 20_000);
            assertThat(run.refused).as("refused with seed %d", seed).isZero();
        }
    }
}
