package ringwatch.sim;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Retention;

/** Draws the faults of a random run. They overlap freely, so at times more than two nodes are down. */
final class Mischief {
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Faults faults;
    private final List<Host> hosts;

    Mischief(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.scheduler = cluster.scheduler;
        this.faults = cluster.faults;
        this.hosts = cluster.hosts;
    }

    void play() {
        if (scheduler.chance(0.1)) {
            stallOneWriter();
        } else {
            storm();
        }
    }

    /** Faults come at random, and again whenever shards start or finish moving. */
    void playResizing() {
        long nanos = Nanos.seconds(7);
        var operator = new Operator(cluster);
        cluster.workload.spreadOver(nanos);
        scheduler.runFor(scheduler.between(0, Nanos.seconds(3)));
        operator.addLatecomers();
        int leaving = scheduler.pick(hosts).id;
        scheduler.after(scheduler.between(0, nanos / 2), () -> operator.remove(leaving));
        for (int i = 0; i < 2; i++) {
            scheduler.after(scheduler.between(0, nanos), () -> faults.restartGently(victim()));
        }
        plan(nanos);
        scheduler.runFor(nanos + Nanos.millis(20));
        faults.healAll();
        cluster.runUntil("the cluster has its new size", operator::isSatisfied);
    }

    /** The retention changes at random, often to moments, so that cutoffs move through all that a story has under way. */
    void changeRetentionDuring(Consumer<Mischief> story) {
        long[] nextNanos = {scheduler.now() + scheduler.between(0, Nanos.seconds(1))};
        boolean[] isOver = {false};
        scheduler.every(Nanos.millis(50), () -> {
            if (!isOver[0] && scheduler.now() >= nextNanos[0]) {
                nextNanos[0] += scheduler.between(Nanos.millis(100), Nanos.seconds(4));
                long edges = scheduler.between(1, scheduler.pick(List.of(200_000L, 2_000_000L)));
                long records = scheduler.chance(0.2)
                        ? Retention.FOREVER
                        : edges + scheduler.between(0, 1) * scheduler.between(0, 1_000_000);
                cluster.retain(scheduler.chance(0.1) ? Retention.KEEP_ALL : new Retention(edges, records));
            }
        });
        story.accept(this);
        isOver[0] = true;
    }

    /** Nothing else is wrong, so nobody may notice. */
    private void stallOneWriter() {
        cluster.workload.spreadOver(Nanos.millis(800));
        cluster.runUntilCalm();
        cluster.workload.spreadOver(Nanos.millis(300));
        scheduler.runFor(scheduler.between(0, Nanos.millis(150)));
        faults.stall(victim(), "write", Nanos.seconds(2));
        scheduler.runFor(Nanos.millis(400));
    }

    /**
     * A short run has its faults close together, from the very start. A long one lets the leader begin to trim the log
     * and move shards, which it does only after three seconds in office.
     */
    private void storm() {
        boolean isImpatient = hosts.getFirst().shape.rebuildAfter().toSeconds() < 10;
        boolean isLong = isImpatient || scheduler.chance(0.3);
        long quiet = scheduler.between(0, Nanos.seconds(isLong ? 4 : 1));
        long stormy = scheduler.between(Nanos.millis(500), Nanos.seconds(isImpatient ? 7 : 2));
        cluster.workload.spreadOver(quiet + stormy);
        if (scheduler.chance(0.2)) {
            faults.hoardLog(scheduler.pick(hosts));
        }
        scheduler.runFor(quiet);
        plan(stormy);
        if (isImpatient) {
            scheduler.after(scheduler.between(stormy / 3, stormy), faults.kill(scheduler.pick(hosts)));
        }
        // Now and then the faults are left to run their course, and the five seconds of an alert to run out.
        scheduler.runFor(stormy + (scheduler.chance(0.1) ? Nanos.seconds(4) : Nanos.millis(20)));
    }

    /** Plans faults that all begin within the given time. More come whenever shards start or finish moving. */
    private void plan(long nanos) {
        for (long left = scheduler.between(2, 8); left > 0; left--) {
            long start = scheduler.between(0, nanos);
            var victim = scheduler.pick(hosts);
            if (scheduler.chance(0.14)) {
                scheduler.after(scheduler.between(0, start), () -> planRollBack(victim, nanos - start));
            } else {
                scheduler.after(start, this::strikeUnderLoad);
            }
        }
        long end = scheduler.now() + nanos;
        cluster.witness.onPlaced = () -> {
            if (scheduler.now() < end && scheduler.chance(0.6)) {
                strikeUnderLoad();
            }
        };
    }

    private void planRollBack(Host host, long withinNanos) {
        var backup = faults.backUp(host);
        scheduler.after(
                scheduler.between(0, withinNanos),
                () -> endLater(
                        scheduler.chance(0.4) ? faults.spoilMuleFilter(host, backup) : faults.rollBack(host, backup)));
    }

    /** Most bugs need something to be under way when the fault comes. */
    private void strikeUnderLoad() {
        cluster.workload.burst();
        scheduler.after(scheduler.between(0, Nanos.millis(12)), this::strike);
    }

    private void strike() {
        var victims = Stream.generate(this::victim)
                .limit(scheduler.between(1, 2))
                .distinct()
                .toList();
        switch (scheduler.random.nextInt(24)) {
            case 0, 1, 2 -> each(victims, faults::kill);
            case 3, 4 -> each(victims, faults::freeze);
            case 5, 6 -> endLater(faults.cutOff(victims, hosts, way()));
            case 7 -> endLater(faults.cutOff(victims, List.of(victim(), scheduler.pick(hosts)), way()));
            case 8 -> each(hosts, faults::kill);
            case 9 -> faults.stall(victims.getFirst(), "write", Nanos.seconds(2));
            case 10 -> hosts.forEach(host -> faults.stall(host, "write", duration()));
            case 11 -> stallAnyLoop(scheduler.chance(0.3) ? hosts : victims);
            case 12, 13, 14 -> each(victims, this::trap);
            case 15, 16 -> each(victims, faults::emptyDisk);
            case 17 -> each(victims, scheduler.chance(0.5) ? faults::corruptFile : faults::corruptFacts);
            case 18 ->
                each(victims, host -> faults.slowDisk(host, duration() / 5, Nanos.micros(scheduler.between(1, 3000))));
            case 19 ->
                each(victims, scheduler.chance(0.5) ? faults::fillDisk : host -> faults.lagInLog(host, duration() / 5));
            case 20 ->
                endLater(faults.degradeNetwork(
                        scheduler.random.nextDouble(0.3), Nanos.millis(scheduler.between(1, 40))));
            case 21 -> faults.jumpClock(victims.getFirst(), scheduler.between(-1, 1) * scheduler.between(1, 1L << 45));
            case 22 -> cluster.leader().logMember.handOver();
            default -> overloadRarely();
        }
    }

    /** A flood costs as much as many plain runs. */
    private void overloadRarely() {
        if (scheduler.chance(0.1)) {
            each(hosts, host -> faults.slowDisk(host, Drive.USUAL_SYNC_NANOS, Nanos.micros(500)));
            cluster.flood(2000, Duration.ofSeconds(1));
        }
    }

    private void stallAnyLoop(List<Host> victims) {
        var loops = victims.getFirst().machine().loops();
        if (!loops.isEmpty()) {
            var name = scheduler.pick(loops).name;
            victims.forEach(host -> faults.stall(host, name, duration()));
        }
    }

    private Runnable trap(Host host) {
        var point = scheduler.pick(List.of(CrashPoint.values()));
        boolean isCommon = point == CrashPoint.BEFORE_HANDING_ON || point == CrashPoint.BEFORE_SENDING;
        return faults.crashAt(host, point, (int) scheduler.between(0, isCommon ? 100 : 1));
    }

    private void each(List<Host> victims, Function<Host, Runnable> fault) {
        victims.forEach(host -> endLater(fault.apply(host)));
    }

    private void endLater(Runnable cure) {
        scheduler.after(duration(), cure);
    }

    /** From a blink to long enough for an impatient cluster to give a node up. */
    private long duration() {
        return scheduler.between(
                Nanos.millis(5), scheduler.pick(List.of(Nanos.millis(100), Nanos.seconds(1), Nanos.seconds(4))));
    }

    private Host victim() {
        return scheduler.chance(0.3) ? cluster.leader() : scheduler.pick(hosts);
    }

    private Faults.Way way() {
        return scheduler.pick(List.of(Faults.Way.values()));
    }
}
