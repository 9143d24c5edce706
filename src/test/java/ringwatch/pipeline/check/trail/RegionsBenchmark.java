package ringwatch.pipeline.check.trail;

import it.unimi.dsi.fastutil.longs.LongSets;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import ringwatch.base.model.Event;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.store.Edges;
import ringwatch.tools.generate.Meridian;

/**
 * Measures the worst case of the ring search: transfers from one copy of {@code meridian} into a second copy that has
 * no other tie to it. Keys of the second copy have their lowest bit flipped. No list is thinned.
 */
public final class RegionsBenchmark {
    private static final long GIVE_UP_NANOS = Long.getLong("giveUpSeconds", 20) * 1_000_000_000;

    private RegionsBenchmark() {}

    /** Takes a folder for the graph, a seed, a scale and a number of checks. */
    public static void main(String[] args) {
        var meridian = new Meridian(Long.parseLong(args[1]), Double.parseDouble(args[2]));
        var graph = new MeridianGraph(meridian, Path.of(args[0]));
        long[] nanos = graph.saveLive(Integer.parseInt(args[3])).parallelStream()
                .mapToLong(saved -> cpuNanosOf(saved, graph))
                .toArray();
        for (long limit : List.of(100_000_000L, 1_000_000_000L, 5_000_000_000L, GIVE_UP_NANOS)) {
            long over = Arrays.stream(nanos).filter(one -> one > limit).count();
            System.out.printf("%d of %d checks took over %.1f s of CPU%n", over, nanos.length, limit / 1e9);
        }
    }

    private static long cpuNanosOf(Saved saved, MeridianGraph graph) {
        var transfer = ((Event.Live) saved.event()).transfer();
        var scope = new Scope(
                0,
                saved.position(),
                graph.keys.key(transfer.payer()),
                graph.keys.key(transfer.payee()) ^ 1,
                transfer.amountMinor(),
                transfer.timeMicros(),
                Long.getLong("windowMicros", Rules.NO_WINDOW),
                LongSets.emptySet());
        var threads = ManagementFactory.getThreadMXBean();
        long start = threads.getCurrentThreadCpuTime();
        var search = new RingSearch(scope, new KnownLegs(), new NearestLegs(), Bank.LIMITS.maxTrails());
        var probes = search.nextRound(Probe.MAX_ROUND_WORK, _ -> false);
        while (!probes.isEmpty() && threads.getCurrentThreadCpuTime() - start <= GIVE_UP_NANOS) {
            search.absorb(
                    probes,
                    probes.stream().map(probe -> list(probe, saved, graph)).toList());
            probes = search.nextRound(Probe.MAX_ROUND_WORK, _ -> false);
        }
        return threads.getCurrentThreadCpuTime() - start;
    }

    private static Edges.Slice list(Probe probe, Saved saved, MeridianGraph graph) {
        var trail = probe.trail();
        long flip = trail.heading == Heading.FORWARD ? 1 : 0;
        var slice = graph.slice(trail.band(trail.account ^ flip), probe.limit(), saved.position());
        for (int at = 0; at < slice.edges().length; at += Edges.Slice.STRIDE) {
            slice.edges()[at] ^= flip;
        }
        return slice;
    }
}
