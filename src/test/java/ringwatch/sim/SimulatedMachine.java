package ringwatch.sim;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.files.Volume;
import ringwatch.base.loop.Loop;
import ringwatch.base.memory.HeapAccount;
import ringwatch.base.memory.HeapBudget;
import ringwatch.base.model.Member;
import ringwatch.base.wire.Formats;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.log.RestoredLog;
import ringwatch.cluster.mesh.Transport;
import ringwatch.node.Machine;
import ringwatch.node.upgrade.Upgrade;
import ringwatch.pipeline.check.lists.CacheLimits;
import ringwatch.pipeline.write.ShardPages;
import ringwatch.store.Damaged;
import ringwatch.store.Disk;
import ringwatch.store.FactStore;

/** One process, from its start to its death. Once it is dead, nothing that it does reaches the world. */
final class SimulatedMachine implements Machine, Transport {
    static final long ENTRIES_FOR_ARCHIVES = 10_000;

    /** Unwinds the task of a process that has died. */
    private static final class Death extends Error {
        Death() {
            super(null, null, false, false);
        }
    }

    /** Stands for the threads of the sockets and of the log, which call into the node. */
    final SimulatedLoop io;

    private final Scheduler scheduler;
    private final Host host;
    private final List<SimulatedLoop> loops = new ArrayList<>();
    private final SimulatedStorage storage;
    private final HeapAccount heap = new HeapAccount(HeapBudget.accountBytes(4L << 30));
    private final long incarnation;
    private final long clockOffsetNanos;
    private Receiver receiver = (_, _) -> {};
    private @Nullable SimulatedLoop running;
    private @Nullable CrashPoint crashPoint;
    private int passesLeft;
    private boolean alive = true;
    private boolean frozen;
    private long lateNanos;

    SimulatedMachine(Scheduler scheduler, Host host) {
        this.scheduler = scheduler;
        this.host = host;
        this.io = new SimulatedLoop("io", scheduler, this);
        this.storage = new SimulatedStorage(this, host.drive);
        this.incarnation = scheduler.random.nextLong();
        this.clockOffsetNanos = scheduler.random.nextLong();
    }

    /** The tasks that the work hands on reach their loops only after the delay. */
    void handOnLate(long delayNanos, Runnable work) {
        lateNanos = delayNanos;
        work.run();
        lateNanos = 0;
    }

    long lateNanos() {
        return lateNanos;
    }

    @Override
    public Loop loop(String name) {
        loops.add(new SimulatedLoop(name, scheduler, this));
        return loops.getLast();
    }

    @Override
    public long maxBacklogBytes() {
        return Math.min(host.backlogBytes, Machine.super.maxBacklogBytes());
    }

    @Override
    public long edgeMemoryBytes() {
        return host.edgeMemoryBytes;
    }

    @Override
    public long lastingEdgeMemoryBytes() {
        return host.edgeMemoryBytes + host.lentMemoryBytes;
    }

    @Override
    public ShardPages.Size pageSize() {
        return host.pageSize;
    }

    @Override
    public CacheLimits cacheLimits() {
        return host.cacheLimits;
    }

    @Override
    public HeapAccount heap() {
        return heap;
    }

    @Override
    public boolean isHeapNearlyFull() {
        return host.heapIsFull;
    }

    @Override
    public boolean wantsParcels(boolean isLargeImportAlone) {
        return isLargeImportAlone || host.parcelsAll;
    }

    @Override
    public int rushRate() {
        return host.rushRate;
    }

    @Override
    public boolean isWarm() {
        return !host.isCold;
    }

    @Override
    public int checkLoops() {
        return 1 + host.id % 2;
    }

    @Override
    public Transport transport() {
        return this;
    }

    @Override
    public ReplicatedLog log() {
        var log = host.config.restoredFrom() == null ? host.logMember : new RestoredLog(host.logMember);
        int first = host.config.firstFormat();
        return first < Formats.WRITTEN.oldest() ? RelabelledLog.over(log, first) : log;
    }

    @Override
    public Disk disk() {
        return storage;
    }

    @Override
    public FactStore facts() {
        return storage;
    }

    @Override
    public List<Volume> otherVolumes() {
        return List.of(() -> host.drive.freeBytesForFacts, () -> host.drive.freeBytesForLog);
    }

    @Override
    public boolean awaitsRoom() {
        return host.drive.awaitsRoom;
    }

    @Override
    public long wallMicros() {
        return host.wallMicros();
    }

    @Override
    public long entriesForArchives() {
        return ENTRIES_FOR_ARCHIVES;
    }

    @Override
    public long incarnation() {
        return incarnation;
    }

    @Override
    public Duration checkpointEvery() {
        return host.shape.checkpointEvery();
    }

    @Override
    public void listen(Receiver receiver) {
        this.receiver = receiver;
    }

    @Override
    public void meet(List<Member> members) {}

    @Override
    public void send(int to, byte[] frame) {
        pass(CrashPoint.BEFORE_SENDING);
        host.network.send(host.id, to, frame);
    }

    void receive(int from, byte[] frame) {
        io.deliver(() -> receiver.receive(from, frame));
    }

    Processor processor() {
        return host.processor;
    }

    /** It starts anywhere, and may wrap round. */
    long monotonicNanos() {
        return scheduler.now() + clockOffsetNanos;
    }

    void run(SimulatedLoop loop, Runnable task) {
        running = loop;
        try {
            task.run();
        } catch (Death _) {
            // The host knows already.
        } catch (Damaged damage) {
            host.onDamaged(damage);
        } catch (Upgrade.RestartWanted _) {
            host.killAndRestartSoon();
        } catch (RuntimeException e) {
            throw new Unsafe("Node " + host.id + " failed on its loop " + loop.name + ": " + e, e);
        } finally {
            running = null;
        }
    }

    /** Keeps the loop whose task is running from its next one. */
    void spend(long nanos) {
        if (running != null) {
            running.compute(nanos);
        }
    }

    void awaitDisk(long nanos) {
        var loop = running == null ? "" : running.name;
        Checker.require(
                !loop.matches("check-.*|front|write"),
                "No loop that transfers wait for reads edges from the disk",
                host.id,
                loop);
        host.drive.readsForChecks += loop.startsWith("disk-") ? 1 : 0;
        spend(nanos);
    }

    /** Arranges to die at a point, once it has been passed so many times. With null, calls that off. */
    void crashAt(@Nullable CrashPoint point, int passes) {
        crashPoint = point;
        passesLeft = passes;
    }

    void pass(CrashPoint point) {
        if (alive && point == crashPoint && running != null && passesLeft-- == 0) {
            host.onCrashed(point);
        }
        if (!alive) {
            throw new Death();
        }
    }

    void die() {
        alive = false;
    }

    void setFrozen(boolean frozen) {
        this.frozen = frozen;
        io.wake();
        loops.forEach(SimulatedLoop::wake);
    }

    /** The loops that the node asked for. */
    List<SimulatedLoop> loops() {
        return loops;
    }

    boolean isAlive() {
        return alive;
    }

    boolean isRunning() {
        return alive && !frozen;
    }
}
