package ringwatch.store;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Invariant;
import ringwatch.store.sequences.SegmentDisk;

/** Growing files in memory that can lose power, fail and rot. Safe to share between threads. */
public final class MemorySegments implements SegmentDisk {
    /** The arrays never change, so copies share them. */
    private final TreeMap<String, byte[]> written = new TreeMap<>();

    private final TreeMap<String, byte[]> forced = new TreeMap<>();
    private final Set<String> unreadable = new TreeSet<>();
    private Runnable beforeChange = () -> {};
    private boolean isCached = true;
    private long reads;
    private long misses;

    @Override
    public synchronized File create(String name) {
        beforeChange.run();
        Invariant.check(written.put(name, new byte[0]) == null, "a new name: " + name);
        return open(name);
    }

    @Override
    public synchronized File open(String name) {
        if (!written.containsKey(name)) {
            throw new Damaged("The file " + name + " is missing");
        }
        return new Open(name);
    }

    @Override
    public synchronized List<String> list() {
        return List.copyOf(written.keySet());
    }

    @Override
    public synchronized void delete(String name) {
        beforeChange.run();
        written.remove(name);
        forced.remove(name);
    }

    /** It may throw, as a full disk or a crash would. */
    public synchronized void beforeEachChange(Runnable hook) {
        beforeChange = hook;
    }

    public synchronized void setCached(boolean cached) {
        isCached = cached;
    }

    public synchronized long reads() {
        return reads;
    }

    /** Reads that were refused since they would have waited. */
    public synchronized long misses() {
        return misses;
    }

    public synchronized long bytes() {
        return written.values().stream().mapToLong(file -> file.length).sum();
    }

    public synchronized byte[] bytesOf(String name) {
        return written.get(name).clone();
    }

    public synchronized void change(String name, UnaryOperator<byte[]> change) {
        written.put(name, change.apply(bytesOf(name)));
        forced.put(name, written.get(name));
    }

    public synchronized void makeUnreadable(String name) {
        unreadable.add(name);
    }

    /** A power cut. What was not forced is lost, kept, or kept with holes, and so is a name. */
    public synchronized MemorySegments afterCrash(RandomGenerator random) {
        var left = new MemorySegments();
        written.forEach((name, all) -> {
            var safe = forced.get(name);
            if (safe != null || random.nextBoolean()) {
                left.written.put(name, torn(safe == null ? new byte[0] : safe, all, random));
            }
        });
        left.forced.putAll(left.written);
        return left;
    }

    private static byte[] torn(byte[] safe, byte[] all, RandomGenerator random) {
        if (Arrays.equals(safe, all)) {
            return safe;
        }
        var left = Arrays.copyOf(safe, Math.max(safe.length, random.nextInt(all.length + 1)));
        int end = Math.min(left.length, all.length);
        int start = random.nextBoolean() ? 0 : random.nextInt(end + 1);
        System.arraycopy(all, start, left, start, end - start);
        return left;
    }

    private final class Open implements File {
        private final String name;
        private boolean isClosed;

        Open(String name) {
            this.name = name;
        }

        @Override
        public void write(long offset, byte[] bytes) {
            synchronized (MemorySegments.this) {
                beforeChange.run();
                var before = contents();
                var after = Arrays.copyOf(before, Math.max(before.length, (int) offset + bytes.length));
                System.arraycopy(bytes, 0, after, (int) offset, bytes.length);
                written.put(name, after);
            }
        }

        @Override
        public void force() {
            synchronized (MemorySegments.this) {
                beforeChange.run();
                forced.put(name, contents());
            }
        }

        @Override
        public void finish(long length) {
            synchronized (MemorySegments.this) {
                written.put(name, Arrays.copyOf(contents(), (int) length));
                force();
            }
        }

        @Override
        public byte[] read(long offset, int length) {
            synchronized (MemorySegments.this) {
                reads++;
                if (unreadable.contains(name) || offset + length > contents().length) {
                    throw new Damaged("Cannot read " + name);
                }
                return Arrays.copyOfRange(contents(), (int) offset, (int) offset + length);
            }
        }

        @Override
        public byte @Nullable [] readIfCached(long offset, int length) {
            synchronized (MemorySegments.this) {
                misses += isCached ? 0 : 1;
                return isCached && !isClosed ? read(offset, length) : null;
            }
        }

        @Override
        public byte[] readUncached(long offset, int length) {
            return read(offset, length);
        }

        @Override
        public void close() {
            synchronized (MemorySegments.this) {
                isClosed = true;
            }
        }

        private byte[] contents() {
            Invariant.check(!isClosed, "the file is open");
            return written.get(name);
        }
    }
}
