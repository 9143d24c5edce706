package ringwatch.sim;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import ringwatch.store.Damaged;
import ringwatch.store.Disk;
import ringwatch.store.FactStore;
import ringwatch.store.FileBytes;
import ringwatch.store.Table;

/** One process's way to its drive. Each call takes time, and the process can die around each write. */
record SimulatedStorage(SimulatedMachine machine, Drive drive) implements Disk, FactStore {
    @Override
    public NewFile create(String name) {
        var file = drive.disk.create(name);
        return new NewFile() {
            @Override
            public void append(MemorySegment bytes) {
                file.append(bytes);
            }

            @Override
            public void finish() {
                sync(CrashPoint.BEFORE_A_FILE_IS_FINISHED);
                file.finish();
            }
        };
    }

    @Override
    public FileBytes load(String name) {
        return drive.keepsRunsCold ? open(name) : drive.disk.load(name);
    }

    @Override
    public FileBytes open(String name) {
        var file = drive.disk.open(name);
        return new FileBytes() {
            @Override
            public long size() {
                return file.size();
            }

            @Override
            public MemorySegment read(long offset, int length) {
                machine.awaitDisk(drive.readNanos);
                return file.read(offset, length);
            }
        };
    }

    @Override
    public long memoryBytes() {
        return Math.min(machine.edgeMemoryBytes(), drive.keepsRunsCold ? Drive.COLD_MEMORY_BYTES : Long.MAX_VALUE);
    }

    @Override
    public void replace(String name, byte[] bytes) {
        sync(CrashPoint.BEFORE_A_CHECKPOINT_IS_REPLACED);
        drive.disk.replace(name, bytes);
        machine.pass(CrashPoint.AFTER_A_CHECKPOINT_IS_REPLACED);
    }

    @Override
    public Optional<byte[]> read(String name) {
        return drive.disk.read(name);
    }

    @Override
    public List<String> list() {
        return drive.disk.list();
    }

    @Override
    public void delete(String name) {
        machine.pass(CrashPoint.BEFORE_A_FILE_IS_DELETED);
        drive.disk.delete(name);
    }

    @Override
    public long freeBytes() {
        return drive.freeBytes;
    }

    @Override
    public void write(List<Fact> batch) {
        machine.pass(CrashPoint.BEFORE_FACTS_ARE_WRITTEN);
        machine.spend(batch.size() * drive.factNanos);
        drive.facts.write(batch);
        machine.pass(CrashPoint.AFTER_FACTS_ARE_WRITTEN);
    }

    @Override
    public void flush() {
        sync(CrashPoint.BEFORE_FACTS_ARE_FLUSHED);
        findRot();
        drive.facts.flush();
    }

    @Override
    public Optional<byte[]> readLabel() {
        return drive.facts.readLabel();
    }

    @Override
    public void label(byte[] note) {
        drive.facts.label(note);
    }

    @Override
    public void drop(int shard) {
        drive.facts.drop(shard);
        machine.pass(CrashPoint.AFTER_A_SHARD_IS_DROPPED);
    }

    @Override
    public void erase(List<Fact> gone) {
        drive.facts.erase(gone);
        machine.pass(CrashPoint.AFTER_FACTS_ARE_WRITTEN);
    }

    @Override
    public void eraseBelow(int shard, Table table, byte[] end) {
        drive.facts.eraseBelow(shard, table, end);
        machine.pass(CrashPoint.AFTER_FACTS_ARE_WRITTEN);
    }

    @Override
    public boolean reclaim() {
        return drive.facts.reclaim();
    }

    @Override
    public byte @Nullable [] get(int shard, Table table, byte[] key) {
        beforeReading();
        return drive.facts.get(shard, table, key);
    }

    @Override
    public void scan(int shard, Table table, byte[] prefix, byte[] from, Visitor visitor) {
        beforeReading();
        drive.facts.scan(shard, table, prefix, from, visitor);
    }

    private void beforeReading() {
        machine.spend(drive.factNanos);
        findRot();
    }

    private void findRot() {
        if (drive.factsAreRotten) {
            throw new Damaged("A block of facts failed its checksum");
        }
    }

    private void sync(CrashPoint point) {
        machine.pass(point);
        machine.spend(drive.syncNanos);
    }
}
