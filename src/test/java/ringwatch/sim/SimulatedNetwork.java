package ringwatch.sim;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.mesh.Transport;

/** The wires between the hosts. Each way of each keeps its frames in order, and can delay them, lose them or be cut. */
final class SimulatedNetwork {
    private static final long LEAST_DELAY_NANOS = Nanos.micros(50);
    private static final long USUAL_DELAY_NANOS = Nanos.micros(400);

    /** A connection that outlives a cut delivers about this much afterwards, however stale. */
    private static final int MAX_HELD_FRAMES = 100;

    private static final class Link {
        final List<byte[]> held = new ArrayList<>();
        int cuts;
        boolean holds;
        long lastArrivalNanos;
    }

    private final Scheduler scheduler;
    private final Link[][] links;
    private final Transport.Receiver[] receivers;
    private final long[] bytesTo;
    private final long[] bytesFrom;
    private final long[] framesFrom;
    private final long[] extraNanos;
    private final Map<Character, Long> lineFreeNanos = new HashMap<>();
    private String sites = "";
    private long farNanos;
    private long farNanosPerByte;
    private double loss;
    private long mostDelayNanos = USUAL_DELAY_NANOS;

    SimulatedNetwork(Scheduler scheduler, int hosts) {
        this.scheduler = scheduler;
        this.receivers = new Transport.Receiver[hosts];
        this.bytesTo = new long[hosts];
        this.bytesFrom = new long[hosts];
        this.framesFrom = new long[hosts];
        this.extraNanos = new long[hosts];
        this.links = new Link[hosts][hosts];
        for (var row : links) {
            Arrays.setAll(row, _ -> new Link());
        }
    }

    void attach(int host, Transport.Receiver receiver) {
        receivers[host] = receiver;
    }

    void send(int from, int to, byte[] frame) {
        scheduler.note(Arrays.hashCode(frame));
        bytesTo[to] += frame.length;
        bytesFrom[from] += frame.length;
        framesFrom[from]++;
        var link = links[from][to];
        if (link.cuts > 0) {
            if (link.holds && link.held.size() < MAX_HELD_FRAMES) {
                link.held.add(frame);
            }
        } else if (!scheduler.chance(loss)) {
            long leftNanos = isFar(from, to) ? crossSites(from, frame.length) : scheduler.now();
            link.lastArrivalNanos = Math.max(link.lastArrivalNanos, leftNanos + delayNanos() + extraNanos[from]);
            scheduler.at(link.lastArrivalNanos, () -> receivers[to].receive(from, frame));
        }
    }

    /** From now on, all frames that leave a site queue for one line. The letters are a {@link Shape}'s. */
    void moveApart(String letters, long oneWayNanos, long bytesPerSecond) {
        sites = letters;
        farNanos = oneWayNanos;
        farNanosPerByte = Nanos.seconds(1) / bytesPerSecond;
    }

    /** What the way to another site adds. */
    long farNanos() {
        return farNanos;
    }

    boolean isFar(int from, int to) {
        return !sites.isEmpty() && sites.charAt(from) != sites.charAt(to);
    }

    private long crossSites(int from, int bytes) {
        char line = sites.charAt(from);
        long sentNanos = Math.max(scheduler.now(), lineFreeNanos.getOrDefault(line, 0L)) + bytes * farNanosPerByte;
        lineFreeNanos.put(line, sentNanos);
        return sentNanos + farNanos;
    }

    long bytesSentTo(int host) {
        return bytesTo[host];
    }

    long bytesSentBy(int host) {
        return bytesFrom[host];
    }

    long framesSentBy(int host) {
        return framesFrom[host];
    }

    long delayNanos() {
        return scheduler.between(LEAST_DELAY_NANOS, mostDelayNanos);
    }

    /** How much longer than usual a host's packets take to arrive. */
    long extraNanos(int from) {
        return extraNanos[from];
    }

    void setExtraNanos(int from, long nanos) {
        extraNanos[from] = nanos;
    }

    /** Cuts one way of one wire. Cuts add up. */
    void cut(int from, int to) {
        links[from][to].cuts++;
        links[from][to].holds = scheduler.chance(0.5);
    }

    void mend(int from, int to) {
        var link = links[from][to];
        if (link.cuts > 0 && --link.cuts == 0) {
            link.held.forEach(frame -> send(from, to, frame));
            link.held.clear();
        }
    }

    /** As when the connections across a cut have timed out. */
    void dropHeldFrames() {
        Arrays.stream(links).flatMap(Arrays::stream).forEach(link -> link.held.clear());
    }

    boolean joins(int one, int other) {
        return links[one][other].cuts == 0 && links[other][one].cuts == 0;
    }

    void degrade(double loss, long mostDelayNanos) {
        this.loss = loss;
        this.mostDelayNanos = mostDelayNanos;
    }

    void restore() {
        degrade(0, USUAL_DELAY_NANOS);
    }

    boolean isDegraded() {
        return loss > 0 || mostDelayNanos != USUAL_DELAY_NANOS;
    }
}
