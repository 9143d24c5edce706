package ringwatch.sim;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import ringwatch.base.loop.Nanos;
import ringwatch.pipeline.check.mule.filter.FilterFiles;
import ringwatch.store.FactStore;
import ringwatch.store.MemoryDisk;
import ringwatch.store.MemoryFactFolder;

/** All that can go wrong. Each lasting fault gives back what ends it. */
final class Faults {
    private static final int MAX_BAD_DISKS = 2;

    /** Which of a host's wires are cut. */
    enum Way {
        BOTH,
        OUTGOING,
        INCOMING
    }

    /** A host's data folder, as a crash at some moment would have left it. */
    record Backup(MemoryDisk disk, MemoryFactFolder facts, LogMember.Stored log) {}

    private final Scheduler scheduler;
    private final List<Host> hosts;
    private final SimulatedNetwork network;
    private final SimulatedLog log;
    private final Health health;
    private final List<Runnable> cures = new ArrayList<>();

    /** The hosts whose disks were spoilt and are not made good yet. */
    private final Set<Integer> badDisks = new TreeSet<>();

    Faults(Scheduler scheduler, List<Host> hosts, SimulatedNetwork network, SimulatedLog log, Health health) {
        this.health = health;
        this.scheduler = scheduler;
        this.hosts = hosts;
        this.network = network;
        this.log = log;
    }

    Runnable kill(Host host) {
        host.kill();
        return curable("kill " + host.id, host::start);
    }

    void restartGently(Host host) {
        host.restartGently();
        health.look();
    }

    /** The process starts again by itself. */
    Runnable crashAt(Host host, CrashPoint point, int passes) {
        var process = host.machine();
        process.crashAt(point, passes);
        return curable("trap " + host.id + " " + point, () -> process.crashAt(null, 0));
    }

    Runnable freeze(Host host) {
        var process = host.machine();
        process.setFrozen(true);
        return curable("freeze " + host.id, () -> process.setFrozen(false));
    }

    /** Cuts the wires between the given hosts and some others. */
    Runnable cutOff(List<Host> side, List<Host> others, Way way) {
        var wires = new ArrayList<int[]>();
        for (var host : side) {
            host.cuts++;
            for (var other : others) {
                if (!side.contains(other) && way != Way.INCOMING) {
                    wires.add(new int[] {host.id, other.id});
                }
                if (!side.contains(other) && way != Way.OUTGOING) {
                    wires.add(new int[] {other.id, host.id});
                }
            }
        }
        wires.forEach(wire -> network.cut(wire[0], wire[1]));
        return curable("cut " + wires.stream().map(Arrays::toString).toList(), () -> {
            wires.forEach(wire -> network.mend(wire[0], wire[1]));
            side.forEach(host -> host.cuts--);
        });
    }

    /** Stalls each of a host's loops whose name starts so. */
    void stall(Host host, String loopName, long nanos) {
        scheduler.trace("stall " + host.id + " " + loopName, nanos);
        host.machine().loops().stream()
                .filter(loop -> loop.name.startsWith(loopName))
                .forEach(loop -> loop.occupy(nanos));
        if (loopName.equals("write")) {
            host.writerStalledUntilNanos = Math.max(host.writerStalledUntilNanos, scheduler.now()) + nanos;
        } else {
            host.otherwiseStalledUntilNanos = Math.max(host.otherwiseStalledUntilNanos, scheduler.now()) + nanos;
        }
        health.look();
    }

    Runnable degradeNetwork(double loss, long mostDelayNanos) {
        network.degrade(loss, mostDelayNanos);
        log.loss = loss;
        return curable("degrade network " + loss, () -> {
            network.restore();
            log.loss = 0;
        });
    }

    /** From now on the threads of all hosts have so many cores between them, in equal shares. */
    void shareCores(int cores) {
        DoubleSupplier crowding = () -> {
            var loops = hosts.stream().flatMap(host -> host.machine().loops().stream());
            return Math.max(1, (double) loops.filter(SimulatedLoop::isBusy).count() / cores);
        };
        hosts.forEach(host -> host.processor.crowding = crowding);
    }

    /** Leaves a host this share of its processor's time, across restarts too. */
    Runnable starve(Host host, double share) {
        host.processor.starve(share, scheduler);
        return curable("starve " + host.id, host.processor::restore);
    }

    Runnable starveAll(double share) {
        var ends = hosts.stream().map(host -> starve(host, share)).toList();
        return () -> ends.forEach(Runnable::run);
    }

    /** All that a host sends takes this much longer, and so does every round trip with it. */
    Runnable slowNetwork(Host host, long extraNanos) {
        network.setExtraNanos(host.id, extraNanos);
        return curable("slow network " + host.id, () -> network.setExtraNanos(host.id, 0));
    }

    Runnable lagInLog(Host host, long nanos) {
        host.logMember.lagNanos = nanos;
        return curable("lag " + host.id, () -> host.logMember.lagNanos = 0);
    }

    Runnable hoardLog(Host host) {
        host.logMember.hoards = true;
        return curable("hoard " + host.id, () -> host.logMember.hoards = false);
    }

    Runnable slowDisk(Host host, long syncNanos, long factNanos) {
        host.drive.syncNanos = syncNanos;
        host.drive.factNanos = factNanos;
        return curable("slow disk " + host.id, host.drive::mend);
    }

    /** The loop that writes checkpoints stands still, as it does in a write that never returns. */
    Runnable hangUpkeep(Host host) {
        var upkeep = loopOf(host, "upkeep");
        upkeep.setHung(true);
        host.drive.hangs = true;
        return curable("hang disk " + host.id, () -> {
            host.drive.hangs = false;
            upkeep.setHung(false);
        });
    }

    Runnable hangWriter(Host host) {
        var write = loopOf(host, "write");
        write.setHung(true);
        return curable("hang writer " + host.id, () -> write.setHung(false));
    }

    private static SimulatedLoop loopOf(Host host, String name) {
        return host.machine().loops().stream()
                .filter(loop -> loop.name.equals(name))
                .findFirst()
                .orElseThrow();
    }

    Runnable hangLog(Host host) {
        host.logMember.hungAt = OptionalLong.of(host.logMember.known);
        return curable("hang log " + host.id, () -> host.logMember.hungAt = OptionalLong.empty());
    }

    Runnable fillDisk(Host host) {
        host.drive.freeBytes = 1 << 20;
        return curable("fill disk " + host.id, host.drive::mend);
    }

    /** Every node has the same bug, as they would. */
    Runnable plant(BuggyCheck.Bug bug) {
        hosts.forEach(host -> {
            host.bug = bug;
            host.mayFail = true;
        });
        return curable("bug " + bug.place(), () -> hosts.forEach(host -> host.bug = null));
    }

    /** Some checks take seconds, so that a transfer's alerts come one by one. */
    Runnable letChecksLinger() {
        hosts.forEach(host -> host.lingerNanos = Nanos.seconds(3));
        return curable("lingering checks", () -> hosts.forEach(host -> host.lingerNanos = 0));
    }

    /** It is never set right again. */
    void jumpClock(Host host, long micros) {
        scheduler.trace("jump clock " + host.id, micros);
        host.wallSkewMicros = micros;
    }

    Backup backUp(Host host) {
        return new Backup(host.drive.disk.copy(), host.drive.facts.copy(), host.logMember.stored());
    }

    Runnable emptyDisk(Host host) {
        return spoil(host, "empty", drive -> {
            drive.wipe();
            host.logMember.wipe();
        });
    }

    Runnable rollBack(Host host, Backup backup) {
        return spoil(host, "old", drive -> {
            drive.replaceWith(backup.disk.copy(), backup.facts.copy());
            host.logMember.restore(backup.log);
        });
    }

    /** Each of the two stores may be on a volume of its own. */
    Runnable rollBackFacts(Host host, Backup backup) {
        return spoil(host, "old facts on a", drive -> drive.replaceWith(drive.disk, backup.facts.copy()));
    }

    /** Replaces each file that is chosen, or deletes it if the change gives nothing. */
    Runnable changeFiles(Host host, Predicate<String> chosen, Function<String, Optional<byte[]>> change) {
        return spoil(
                host,
                "changed",
                drive -> drive.disk.list().stream()
                        .filter(chosen)
                        .forEach(name -> change.apply(name)
                                .ifPresentOrElse(
                                        bytes -> drive.disk.replace(name, bytes), () -> drive.disk.delete(name))));
    }

    /** As a bug would. It is never set right again. */
    void loseEverywhere(FactStore.Fact fact) {
        for (var host : hosts) {
            host.mayFail = true;
            host.drive.lacksAFact = true;
            host.drive.facts.erase(List.of(fact));
        }
        health.look();
    }

    Runnable corruptFile(Host host) {
        return spoil(host, "corrupt", drive -> drive.corrupt(scheduler.random));
    }

    /** Its stored mule filter goes back to the backup's, whole or torn. A node can do without, so the disk still counts as good. */
    Runnable spoilMuleFilter(Host host, Backup backup) {
        var cure = kill(host);
        scheduler.trace("spoil mule filter", host.id);
        host.drive.disk.delete(FilterFiles.HEAD);
        backup.disk
                .read(FilterFiles.HEAD)
                .map(bytes -> scheduler.chance(0.3) ? Arrays.copyOf(bytes, bytes.length / 2) : bytes)
                .ifPresent(bytes -> host.drive.disk.replace(FilterFiles.HEAD, bytes));
        return cure;
    }

    Runnable corruptFacts(Host host) {
        return spoil(host, "rotten", drive -> drive.factsAreRotten = true);
    }

    void healAll() {
        List.copyOf(cures).forEach(Runnable::run);
    }

    boolean disksAreGood() {
        forgetMendedDisks();
        return badDisks.isEmpty();
    }

    private void forgetMendedDisks() {
        badDisks.removeIf(id -> isMadeGood(hosts.get(id)));
    }

    /** With two disks bad already, the host is only killed: nothing is promised for three. */
    private Runnable spoil(Host host, String how, Consumer<Drive> damage) {
        var cure = kill(host);
        forgetMendedDisks();
        long othersBad = hosts.stream()
                .filter(other -> other.id != host.id)
                .filter(other -> badDisks.contains(other.id) || other.drive.hasCorruptFile())
                .count();
        if (othersBad < MAX_BAD_DISKS) {
            scheduler.trace(how + " disk", host.id);
            badDisks.add(host.id);
            host.drive.wasSpoilt = true;
            damage.accept(host.drive);
        }
        return cure;
    }

    /** Ready is all that an operator sees, so from then on the disk counts as good. */
    private static boolean isMadeGood(Host host) {
        return host.isReady() && !host.drive.factsAreRotten;
    }

    private Runnable curable(String fault, Runnable cure) {
        scheduler.trace("fault:", fault);
        health.look();
        var once = new Runnable() {
            @Override
            public void run() {
                if (cures.remove(this)) {
                    scheduler.trace("cure:", fault);
                    cure.run();
                }
            }
        };
        cures.add(once);
        return once;
    }
}
