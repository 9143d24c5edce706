package ringwatch.sim;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import ringwatch.base.loop.Nanos;
import ringwatch.store.Disk;
import ringwatch.store.MemoryDisk;
import ringwatch.store.MemoryFactFolder;

/** What a machine keeps of the graph from one process to the next, and how well its disk works. */
final class Drive {
    static final long USUAL_SYNC_NANOS = Nanos.millis(1);
    static final long USUAL_FACT_NANOS = Nanos.micros(1);
    static final long USUAL_FREE_BYTES = 1L << 40;
    static final long COLD_MEMORY_BYTES = 16 << 20;

    MemoryDisk disk = new MemoryDisk();
    MemoryFactFolder facts = new MemoryFactFolder();
    long syncNanos = USUAL_SYNC_NANOS;

    /** What it costs to read or write one fact. This is what gives a node a capacity. */
    long factNanos = USUAL_FACT_NANOS;

    long freeBytes = USUAL_FREE_BYTES;
    long freeBytesForFacts = USUAL_FREE_BYTES;
    long freeBytesForLog = USUAL_FREE_BYTES;

    boolean hangs;

    /** No run finds the memory to be whole. */
    boolean keepsRunsCold;

    /** What it costs to read a part of a run that is not in memory. */
    long readNanos = Nanos.micros(100);

    /** How many of those reads were made for checks. */
    long readsForChecks;

    /** Files that were set aside leave no room for a fetch. */
    boolean awaitsRoom;

    /** Each read or flush of the facts fails a checksum, until they are wiped. */
    boolean factsAreRotten;

    boolean lacksAFact;

    /** A fault has emptied, rolled back or corrupted it at some time. */
    boolean wasSpoilt;

    private final Set<ByteBuffer> corrupted = new HashSet<>();

    /** Changes one byte of some file. */
    void corrupt(RandomGenerator random) {
        var sound = disk.copy();
        disk.corrupt(random);
        for (var name : disk.list()) {
            var bytes = disk.read(name).orElseThrow();
            if (!Arrays.equals(bytes, sound.read(name).orElseThrow())) {
                corrupted.add(ByteBuffer.wrap(bytes));
            }
        }
    }

    /** A node finds a corrupt file only when it reads the bad part, so it may seem well for a long time. */
    boolean hasCorruptFile() {
        return !corrupted.isEmpty()
                && disk.list().stream()
                        .flatMap(name -> disk.read(name).stream())
                        .map(ByteBuffer::wrap)
                        .anyMatch(corrupted::contains);
    }

    void crash(RandomGenerator random) {
        disk.crash(random);
        facts = facts.afterCrash(random);
    }

    void replaceWith(MemoryDisk disk, MemoryFactFolder facts) {
        this.disk = disk;
        this.facts = facts;
        factsAreRotten = false;
    }

    void wipe() {
        replaceWith(new MemoryDisk(), new MemoryFactFolder());
    }

    /** As a node does with stores that it no longer trusts. Its parcels stay. */
    void setAside() {
        var old = disk;
        wipe();
        old.list().stream()
                .filter(name -> name.startsWith(Disk.PARCEL_PREFIX))
                .forEach(name -> disk.replace(name, old.read(name).orElseThrow()));
    }

    boolean isImpaired() {
        return hangs
                || lacksAFact
                || awaitsRoom
                || syncNanos != USUAL_SYNC_NANOS
                || factNanos != USUAL_FACT_NANOS
                || freeBytes != USUAL_FREE_BYTES
                || freeBytesForFacts != USUAL_FREE_BYTES
                || freeBytesForLog != USUAL_FREE_BYTES;
    }

    void mend() {
        syncNanos = USUAL_SYNC_NANOS;
        factNanos = USUAL_FACT_NANOS;
        freeBytes = USUAL_FREE_BYTES;
        freeBytesForFacts = USUAL_FREE_BYTES;
        freeBytesForLog = USUAL_FREE_BYTES;
        awaitsRoom = false;
    }
}
