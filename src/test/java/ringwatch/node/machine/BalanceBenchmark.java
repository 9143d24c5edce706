package ringwatch.node.machine;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import ringwatch.base.loop.Nanos;
import ringwatch.client.ModelledClient;
import ringwatch.cluster.ledger.Ledgers;
import ringwatch.cluster.reads.Shards.Sent;
import ringwatch.cluster.reads.Shards.Wait;
import ringwatch.pipeline.check.Timeline;

/**
 * Counts timeouts, packets and busy cores of many small machines on busy hosts, in modelled time. Only its ratios count.
 * journal/figures-of-the-manual.md gives the command.
 */
public final class BalanceBenchmark {
    /** Cores that the hosts took from 23 machines in one run. */
    private static final double[] STEALS = {
        .39, 2.23, 1.60, .26, .40, 1.07, .06, .22, .58, .70, .01, .03, .01, 1.57, .43, .01, .21, .50, .46, .01, .15,
        .26, .51
    };

    private static final double STEAL_FACTOR = Integer.getInteger("stealPercent", 100) / 100.0;

    /** Steal counts only while a machine wants the core. This turns it into a share of the time. */
    private static final double WANTED_CORES = 3.6;

    private static final int CLIENTS = 3;
    private static final int TOGETHER = 4;

    private final ModelledClock clock = new ModelledClock();
    private final List<ModelledNode> nodes = new ArrayList<>();
    private final Map<Wait, LongArrayList> waits = new EnumMap<>(Wait.class);
    private final LongArrayList verdicts = new LongArrayList();
    private final SplittableRandom hosts;
    private final SplittableRandom random;
    private long lateAtStarved;

    private BalanceBenchmark(int count, int rate, long seed) {
        hosts = new SplittableRandom(seed);
        random = hosts.split();
        var ledger = Ledgers.of(count, 240, Integer.getInteger("mirrors", 0));
        for (int id = 0; id < count; id++) {
            var machine = new ModelledMachine(clock, random, hosts.nextDouble(0.9, 1.6));
            var node = new ModelledNode(id, ledger, clock, machine, random, other -> nodes.get(other).links);
            node.shards.onWaits((wait, nanos) ->
                    waits.computeIfAbsent(wait, _ -> new LongArrayList()).add(nanos));
            node.follow(rate);
            nodes.add(node);
            changeNeighbours(machine);
            collectGarbage(machine);
        }
        Stream.generate(() -> new ModelledClient(count))
                .limit(CLIENTS)
                .forEach(client -> clock.after(Nanos.millis(200), () -> send(client, rate)));
    }

    /** Takes the number of graph nodes, the rate, the seconds and a seed. */
    public static void main(String[] args) {
        new BalanceBenchmark(Integer.parseInt(args[0]), Integer.parseInt(args[1]), Long.parseLong(args[3]))
                .run(Integer.parseInt(args[2]));
    }

    private void run(int seconds) {
        clock.runFor(Nanos.seconds(3));
        verdicts.clear();
        waits.clear();
        lateAtStarved = 0;
        List<ToLongFunction<ModelledNode>> counts = List.of(
                node -> node.machine.busyNanos,
                node -> node.links.packets,
                node -> node.shards.messagesSent(Sent.FIRST),
                node -> node.shards.messagesSent(Sent.HEDGE));
        long[] before = counts.stream().mapToLong(this::sum).toArray();
        clock.runFor(Nanos.seconds(seconds));
        long[] after = counts.stream().mapToLong(this::sum).toArray();
        long late = verdicts.longStream()
                .filter(nanos -> nanos > Timeline.BUDGET_NANOS)
                .count();
        System.out.printf(
                "timeouts %.3f%% (%d%% at starved owners), verdict %s, cores %.1f, packets %d, messages %d, urgent %d, hedges %d,"
                        + " trip %s, urgent %s, asker %s%n",
                100.0 * late / verdicts.size(),
                100 * lateAtStarved / Math.max(1, late),
                spread(verdicts),
                (after[0] - before[0]) / 1e9 / seconds,
                (after[1] - before[1]) / seconds,
                (after[2] - before[2]) / seconds,
                waits.get(Wait.URGENT_TRIP).size() / seconds,
                (after[3] - before[3]) / seconds,
                spread(waits.get(Wait.TRIP)),
                spread(waits.get(Wait.URGENT_TRIP)),
                spread(waits.get(Wait.ASKER)));
    }

    /** The load rises over the first two seconds. */
    private void send(ModelledClient client, int rate) {
        int id = client.pick();
        var node = nodes.get(id);
        long sentNanos = clock.nowNanos();
        node.take(TOGETHER, tookNanos -> {
            verdicts.add(tookNanos);
            lateAtStarved += tookNanos > Timeline.BUDGET_NANOS && node.machine.stolenShare * WANTED_CORES > 1 ? 1 : 0;
            double weight = node.presence.strains().weight();
            client.onAnswer(id, clock.nowNanos() - sentNanos, weight, clock.nowNanos());
        });
        double gapNanos = 1e9 * CLIENTS * TOGETHER / rate / Math.min(1, sentNanos / 2e9);
        clock.after((long) (gapNanos * random.nextExponential()), () -> send(client, rate));
    }

    private void changeNeighbours(ModelledMachine machine) {
        machine.stolenShare = STEAL_FACTOR * STEALS[hosts.nextInt(STEALS.length)] / WANTED_CORES;
        clock.after((long) (10e9 * hosts.nextExponential()), () -> changeNeighbours(machine));
    }

    private void collectGarbage(ModelledMachine machine) {
        clock.after((long) (5e9 * hosts.nextExponential()), () -> {
            machine.pause(Nanos.millis(hosts.nextLong(10, 25)));
            collectGarbage(machine);
        });
    }

    private long sum(ToLongFunction<ModelledNode> count) {
        return nodes.stream().mapToLong(count).sum();
    }

    /** The median and p99, in ms. */
    private static String spread(LongArrayList nanos) {
        long[] sorted = nanos.longStream().sorted().toArray();
        return "%.1f/%.0f".formatted(sorted[sorted.length / 2] / 1e6, sorted[(int) (sorted.length * 0.99)] / 1e6);
    }
}
