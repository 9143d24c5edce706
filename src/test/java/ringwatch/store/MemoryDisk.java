package ringwatch.store;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import ringwatch.base.model.Invariant;

/** A disk in memory that can crash, rot and fill up. Safe to share between threads. */
public final class MemoryDisk implements Disk {
    /** The arrays never change, so copies of the disk and mapped segments share them. */
    private final TreeMap<String, byte[]> finished = new TreeMap<>();

    private final TreeMap<String, ByteArrayOutputStream> unfinished = new TreeMap<>();
    private volatile long memoryBytes = Long.MAX_VALUE;
    private volatile long freeBytes = 1L << 40;

    @Override
    public synchronized NewFile create(String name) {
        Invariant.check(!finished.containsKey(name) && !unfinished.containsKey(name), "written once: " + name);
        var written = new ByteArrayOutputStream();
        unfinished.put(name, written);
        return new NewFile() {
            @Override
            public void append(MemorySegment bytes) {
                written.writeBytes(bytes.toArray(ValueLayout.JAVA_BYTE));
            }

            @Override
            public void finish() {
                synchronized (MemoryDisk.this) {
                    if (unfinished.remove(name, written)) {
                        finished.put(name, written.toByteArray());
                    }
                }
            }
        };
    }

    @Override
    public FileBytes load(String name) {
        return new FileBytes.InMemory(
                MemorySegment.ofArray(read(name).orElseThrow(() -> new Damaged("The file " + name + " is missing")))
                        .asReadOnly());
    }

    /** As a real file does, it shows the rot that comes later, and outlasts its name. */
    @Override
    public synchronized FileBytes open(String name) {
        long size = load(name).size();
        return new FileBytes() {
            private byte[] bytes = finished.get(name);

            @Override
            public long size() {
                return size;
            }

            @Override
            public MemorySegment read(long offset, int length) {
                Invariant.check(!DiskWaits.areRefused(), "no read waits where that is refused");
                synchronized (MemoryDisk.this) {
                    bytes = finished.getOrDefault(name, bytes);
                    if (offset + length > bytes.length) {
                        throw new Damaged("The file " + name + " is cut short");
                    }
                    return MemorySegment.ofArray(Arrays.copyOfRange(bytes, (int) offset, (int) offset + length));
                }
            }
        };
    }

    @Override
    public long memoryBytes() {
        return memoryBytes;
    }

    public void setMemoryBytes(long bytes) {
        memoryBytes = bytes;
    }

    @Override
    public synchronized void replace(String name, byte[] bytes) {
        if (freeBytes == 0) {
            throw new UncheckedIOException(new IOException("No space left on device"));
        }
        finished.put(name, bytes.clone());
    }

    @Override
    public synchronized Optional<byte[]> read(String name) {
        return Optional.ofNullable(finished.get(name)).map(byte[]::clone);
    }

    @Override
    public synchronized List<String> list() {
        var names = new TreeSet<>(finished.keySet());
        names.addAll(unfinished.keySet());
        return List.copyOf(names);
    }

    @Override
    public synchronized void delete(String name) {
        finished.remove(name);
        unfinished.remove(name);
    }

    @Override
    public long freeBytes() {
        return freeBytes;
    }

    public void setFreeBytes(long bytes) {
        freeBytes = bytes;
    }

    /** Each unfinished file is lost or left torn. Writers from before the crash change nothing more. */
    public synchronized void crash(RandomGenerator random) {
        unfinished.forEach((name, written) -> {
            if (random.nextBoolean()) {
                finished.put(name, Arrays.copyOf(written.toByteArray(), random.nextInt(written.size() + 1)));
            }
        });
        unfinished.clear();
    }

    /** A backup of the finished files. */
    public synchronized MemoryDisk copy() {
        var copy = new MemoryDisk();
        copy.finished.putAll(finished);
        copy.freeBytes = freeBytes;
        return copy;
    }

    /** Changes one byte of some file, if any has one. As under a page cache, earlier mappings keep the old bytes. */
    public synchronized void corrupt(RandomGenerator random) {
        var names = finished.keySet().stream()
                .filter(name -> finished.get(name).length > 0)
                .toList();
        if (!names.isEmpty()) {
            var name = names.get(random.nextInt(names.size()));
            var bytes = finished.get(name).clone();
            bytes[random.nextInt(bytes.length)] ^= (byte) random.nextInt(1, 256);
            finished.put(name, bytes);
        }
    }
}
