package ringwatch.node.machine;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.File;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import ringwatch.base.files.Volume;
import ringwatch.base.loop.Loop;
import ringwatch.base.memory.HeapAccount;
import ringwatch.base.memory.HeapBudget;
import ringwatch.base.memory.MemoryAccount;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.mesh.Transport;
import ringwatch.node.Machine;
import ringwatch.node.Pace;
import ringwatch.store.Disk;
import ringwatch.store.FactStore;
import ringwatch.store.disk.FactFolder;
import ringwatch.store.disk.FolderDisk;
import ringwatch.store.disk.GraphFolder;

/** Threads and a folder for one start of a node. The log and the transport are lent to it, and outlive it. */
public final class RealMachine implements Machine, AutoCloseable {
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final int CORES_TO_SPARE = 4;

    /** So many transfers a second keep a core about two fifths busy. */
    private static final int RUSH_RATE_OF_A_CORE = 1_000;

    /** At a millisecond a read, they keep up with some thousand a second. Only as many wake as are needed. */
    private static final int DISK_LOOPS = 8;

    private static final long HEAP_BYTES = HeapBudget.HEAP_BYTES;

    private static final long RESERVED_FOR_FACTS_BYTES = Volume.RESERVE_BYTES / 4;

    /** Nodes share this machine, and have under two cores each. */
    private static final boolean IS_CROWDED = Boolean.getBoolean("ringwatch.crowded");

    private final long incarnation = new SecureRandom().nextLong();
    private final List<QueuedLoop> loops = new CopyOnWriteArrayList<>();
    private final HeapAccount heap = HeapAccount.ofWholeHeap();
    private final Heap wholeHeap = new Heap();
    private final Consumer<Throwable> onFailure;
    private final ReplicatedLog log;

    private final FolderDisk disk;
    private final FactFolder facts;
    private final MemoryWatch memory;
    private final Path factsFolder;
    private final Volume edgesVolume;
    private final List<Volume> otherVolumes;
    private final Transport transport;
    private final BooleanSupplier awaitsRoom;
    private final BooleanSupplier isWarm;
    private final boolean hasAllNodes;
    private String threadPrefix = "";

    public RealMachine(
            Path graph,
            Transport transport,
            ReplicatedLog log,
            Volume logVolume,
            BooleanSupplier awaitsRoom,
            BooleanSupplier isWarm,
            boolean hasAllNodes,
            Consumer<Throwable> onFailure) {
        this.transport = transport;
        this.awaitsRoom = awaitsRoom;
        this.isWarm = isWarm;
        this.hasAllNodes = hasAllNodes;
        this.onFailure = onFailure;
        this.log = log;
        disk = new FolderDisk(new GraphFolder(graph).edges());
        facts = GraphFiles.openFacts(new GraphFolder(graph), MemoryAccount.factBytes(HEAP_BYTES));
        memory = new MemoryWatch(disk, facts);
        facts.drawOn(heap);
        factsFolder = new GraphFolder(graph).facts();
        var ofFacts = Volume.of(factsFolder);
        edgesVolume = lessWhatIsOwed(Volume.of(new GraphFolder(graph).edges()), ofFacts, facts);
        otherVolumes = List.of(lessWhatIsOwed(ofFacts, ofFacts, facts), lessWhatIsOwed(logVolume, ofFacts, facts));
        loop("memory").every(MemoryWatch.PERIOD_NANOS, memory::look);
    }

    /** The facts take their room long after they were let in, and then more at once than the reserve holds. */
    static Volume lessWhatIsOwed(Volume volume, Volume ofFacts, FactFolder facts) {
        return volume.equals(ofFacts) ? new WithFacts(volume, facts) : volume;
    }

    private record WithFacts(Volume volume, FactFolder facts) implements Volume {
        @Override
        public long freeBytes() {
            long owed = Math.max(0, facts.owedBytes() - RESERVED_FOR_FACTS_BYTES);
            return Math.max(0, volume.freeBytes() - owed);
        }
    }

    @Override
    public long lastingEdgeMemoryBytes() {
        return memory.lastingEdgeBytes();
    }

    @Override
    public long factBytesOn(Volume volume) {
        var files = volume instanceof WithFacts ? factsFolder.toFile().listFiles() : null;
        return files == null ? 0 : Arrays.stream(files).mapToLong(File::length).sum();
    }

    /** Before a node is given this machine. The log and the metrics then tell that node's threads from another's in this process. */
    public RealMachine namingThreads(String prefix) {
        threadPrefix = prefix;
        return this;
    }

    @Override
    public Loop loop(String name) {
        var onSockets =
                transport instanceof TcpTransport tcp ? tcp.loopOn(name, onFailure) : Optional.<QueuedLoop>empty();
        loops.add(onSockets.orElseGet(() -> ThreadLoop.started(threadPrefix + name, onFailure)));
        return loops.getLast();
    }

    @Override
    public int checkLoops() {
        return Math.clamp(CORES / 2, 1, 16);
    }

    @Override
    public int diskLoops() {
        return DISK_LOOPS;
    }

    @Override
    public Transport transport() {
        return transport;
    }

    @Override
    public ReplicatedLog log() {
        return log;
    }

    @Override
    public Disk disk() {
        return disk;
    }

    @Override
    public FactStore facts() {
        return facts;
    }

    @Override
    public Volume edgesVolume() {
        return edgesVolume;
    }

    @Override
    public List<Volume> otherVolumes() {
        return otherVolumes;
    }

    @Override
    public boolean awaitsRoom() {
        return awaitsRoom.getAsBoolean();
    }

    @Override
    public long wallMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    @Override
    public long incarnation() {
        return incarnation;
    }

    @Override
    public long factIndexBytes() {
        return facts.nativeIndexBytes();
    }

    @Override
    public long maxBacklogBytes() {
        return HeapBudget.backlogBytes(HEAP_BYTES);
    }

    @Override
    public long recentBytesToSeal() {
        return HeapBudget.recentBytes(HEAP_BYTES);
    }

    @Override
    public HeapAccount heap() {
        return heap;
    }

    @Override
    public boolean isHeapNearlyFull() {
        return wholeHeap.isFull();
    }

    /** Those whose names begin so. */
    public List<? extends Loop> loopsNamed(String start) {
        return loops.stream()
                .filter(loop -> loop.name().startsWith(start) || loop.name().startsWith(threadPrefix + start))
                .toList();
    }

    /** Those that it has made so far. */
    List<QueuedLoop> loops() {
        return List.copyOf(loops);
    }

    @Override
    public Pace pace() {
        if (CORES == 1 || IS_CROWDED) {
            return Pace.THRIFTY;
        }
        return CORES >= CORES_TO_SPARE ? Pace.EAGER : Pace.PROMPT;
    }

    /** Between machines a round takes so long that checks need their head starts. */
    @Override
    public int rushRate() {
        return hasAllNodes && pace().equals(Pace.EAGER) ? RUSH_RATE_OF_A_CORE * CORES : Machine.super.rushRate();
    }

    @Override
    public boolean isWarm() {
        return isWarm.getAsBoolean();
    }

    @Override
    public void showCosts(PrometheusRegistry registry) {
        MachineMetrics.show(registry, loops);
        memory.show(registry);
        if (transport instanceof TcpTransport tcp) {
            MachineMetrics.show(registry, tcp.counts());
        }
    }

    @Override
    public void close() {
        loops.forEach(QueuedLoop::stop);

        loops.forEach(QueuedLoop::awaitStopped);
        facts.close();
    }
}
