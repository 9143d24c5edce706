package ringwatch.sim;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Outcome;

/**
 * Forty banks that send at random moments, whatever the cluster answers. They ignore {@code Retry-After}: what is refused
 * goes again after 10 ms, and then after twice as long each time, seven times in all.
 */
final class Banks {
    static final List<String> ALL =
            IntStream.range(0, 40).mapToObj(bank -> "bank" + bank).toList();

    private static final int TRIES = 7;
    private static final long DEADLINE_NANOS = Nanos.millis(150);

    /** One transfer in one request, and what came of it. */
    record Try(String bank, int attempt, long sentNanos, long tookNanos, Outcome outcome) {
        boolean isRefused() {
            return outcome instanceof Outcome.Refused;
        }

        boolean timedOut() {
            return outcome instanceof Outcome.Decided(var row, boolean _) && row.timedOut();
        }

        boolean isInTime() {
            return outcome instanceof Outcome.Decided && !timedOut() && tookNanos <= DEADLINE_NANOS;
        }
    }

    /** Of the tries in some span of time. */
    record Tally(long inTime, long timeouts, long refused, long tries) {
        double timeoutShare() {
            return (double) timeouts / (double) Math.max(1, inTime + timeouts);
        }
    }

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final long startNanos;
    final List<Try> tries = new ArrayList<>();

    /** The nodes that they send to. */
    List<Host> nodes;

    int linesPerRequest = 1;

    /** Whether they do heed {@code Retry-After}, and then never give up. So what is refused stays as a backlog. */
    boolean arePatient;

    /** What they send. By default, payments between new accounts. */
    Supplier<Transfer> transfers;

    /** How many transfers are sent and not answered. */
    int underWay;

    /** Its clock starts now. */
    Banks(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.scheduler = cluster.scheduler;
        this.startNanos = scheduler.now();
        this.nodes = cluster.hosts;
        this.transfers = cluster.world::harmless;
    }

    /** All banks send equally, and the time passes. */
    void send(int perSecond, Duration duration) {
        begin(ALL, perSecond, duration);
        cluster.runFor(duration);
    }

    /** These banks send so many together, in the background. */
    void begin(List<String> banks, int perSecond, Duration duration) {
        cluster.onFlood(duration);
        int lines = linesPerRequest;
        double gapNanos = (double) Nanos.seconds(lines) / perSecond;
        for (double at = 0; at < duration.toNanos(); at += gapNanos * scheduler.random.nextExponential()) {
            scheduler.after((long) at, () -> {
                var request = Stream.generate(transfers).limit(lines);
                send(scheduler.pick(banks), request.toList(), 1);
            });
        }
    }

    /** By when they were sent, on this clock. */
    Tally between(double fromSecond, double toSecond) {
        return between(fromSecond, toSecond, ALL);
    }

    Tally between(double fromSecond, double toSecond, List<String> banks) {
        var chosen = sentBetween(fromSecond, toSecond)
                .filter(each -> banks.contains(each.bank))
                .toList();
        return new Tally(
                count(chosen, Try::isInTime),
                count(chosen, Try::timedOut),
                count(chosen, Try::isRefused),
                chosen.size());
    }

    long inTimeAtFirstTry(double fromSecond, double toSecond) {
        return count(sentBetween(fromSecond, toSecond).toList(), each -> each.attempt == 1 && each.isInTime());
    }

    /** The second in which the last such try got its answer. */
    double lastAnswer(Predicate<Try> which) {
        return tries.stream()
                        .filter(which)
                        .mapToLong(each -> each.sentNanos + each.tookNanos)
                        .max()
                        .orElse(0)
                / 1e9;
    }

    Tally all() {
        return between(0, Double.POSITIVE_INFINITY);
    }

    private Stream<Try> sentBetween(double fromSecond, double toSecond) {
        return tries.stream().filter(each -> each.sentNanos >= fromSecond * 1e9 && each.sentNanos < toSecond * 1e9);
    }

    private void send(String bank, List<Transfer> request, int attempt) {
        long sentNanos = scheduler.now();
        underWay += request.size();
        cluster.clients.submitOnce(bank, scheduler.pick(nodes), request, 0, settled -> {
            underWay -= request.size();
            for (var transfer : request) {
                var outcome = cluster.clients.outcomes(transfer.id()).getLast();
                tries.add(new Try(bank, attempt, sentNanos - startNanos, scheduler.now() - sentNanos, outcome));
            }
            if (settled.isEmpty() && (arePatient || attempt < TRIES)) {
                long waitNanos = arePatient ? Nanos.seconds(1) : Nanos.millis(10L << (attempt - 1));
                scheduler.after(
                        scheduler.between(waitNanos, waitNanos * 3 / 2), () -> send(bank, request, attempt + 1));
            }
        });
    }

    private static long count(List<Try> tries, Predicate<Try> which) {
        return tries.stream().filter(which).count();
    }
}
