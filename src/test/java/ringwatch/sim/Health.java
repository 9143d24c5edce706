package ringwatch.sim;

import java.util.List;
import ringwatch.base.loop.Nanos;

/** Keeps track of which promises are in force: the timed ones hold only while few enough nodes are down. */
final class Health {
    static final long NEVER = Long.MAX_VALUE / 2;
    static final long LOOK_NANOS = Nanos.millis(10);

    /** How long after a fault its effects may linger. */
    private static final long AFTERMATH_NANOS = Nanos.millis(500);

    private final Scheduler scheduler;
    private final List<Host> hosts;
    private final SimulatedNetwork network;
    private final SimulatedLog log;
    private final long[] upSince;
    private long servingSince = NEVER;
    private long calmSince = NEVER;
    private long term;
    private long floodedUntil;
    private boolean isTroubled;

    Health(Scheduler scheduler, List<Host> hosts, SimulatedNetwork network, SimulatedLog log) {
        this.scheduler = scheduler;
        this.hosts = hosts;
        this.network = network;
        this.log = log;
        this.upSince = hosts.stream().mapToLong(_ -> NEVER).toArray();
    }

    /** Since when a node has had no fault but a stalled writer, and has caught up after its last. */
    long upSince(int node) {
        return upSince[node];
    }

    /** Since when at most two nodes have been down, on a sound network. */
    long servingSince() {
        return servingSince;
    }

    /** Since when nothing has been wrong but, at most, the writer of one node. */
    long calmSince() {
        return calmSince;
    }

    /** Whether some fault or flood is at work now, as opposed to its aftermath. */
    boolean isTroubled() {
        return isTroubled;
    }

    void onFlood(long untilNanos) {
        floodedUntil = Math.max(floodedUntil, untilNanos);
    }

    void look() {
        long now = scheduler.now();
        int down = 0;
        int stalledWriters = 0;
        for (var host : hosts) {
            if (isImpaired(host)) {
                upSince[host.id] = NEVER;
            } else if (upSince[host.id] == NEVER
                    && host.isReady()
                    && (!log.isSeated(host.logMember) || host.logMember.counts())) {
                upSince[host.id] = now;
                host.wipesInARow = 0;
            }
            if (upSince[host.id] == NEVER) {
                down++;
            } else if (host.writerStalledUntilNanos > 0 && now < host.writerStalledUntilNanos + AFTERMATH_NANOS) {
                stalledWriters++;
            }
        }
        boolean sound = !network.isDegraded() && log.loss == 0;
        boolean calm = sound && down == 0 && stalledWriters <= 1 && term == log.term() && now >= floodedUntil;
        servingSince = sound && down + stalledWriters <= 2 ? Math.min(servingSince, now) : NEVER;
        calmSince = calm ? Math.min(calmSince, now + AFTERMATH_NANOS) : NEVER;
        term = log.term();
        isTroubled = !sound
                || now < floodedUntil
                || hosts.stream()
                        .anyMatch(host -> isImpaired(host) || host.isCold || now < host.writerStalledUntilNanos);
    }

    private boolean isImpaired(Host host) {
        return !host.machine().isRunning()
                || host.stopping
                || host.cuts > 0
                || host.processor.isStarved()
                || network.extraNanos(host.id) > 0
                || host.drive.isImpaired()
                || host.heapIsFull
                || host.bug != null
                || host.lingerNanos > 0
                || host.logMember.lagNanos > 0
                || host.logMember.hungAt.isPresent()
                || scheduler.now() < host.otherwiseStalledUntilNanos;
    }
}
