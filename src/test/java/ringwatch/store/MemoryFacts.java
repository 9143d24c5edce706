package ringwatch.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import ringwatch.store.sequences.KeyedStore;

/** Facts in memory that a crash takes back to some batch at or after the last flush. Safe to share between threads. */
public final class MemoryFacts implements KeyedStore {
    private final TreeMap<Integer, NavigableMap<byte[], byte[]>> tables = new TreeMap<>();

    /** How to take back each write or drop since the last flush, oldest first. */
    private final List<Runnable> undo = new ArrayList<>();

    /** The facts since the last flush that a crash may lose though their batch stays. */
    private final List<Fact> staged = new ArrayList<>();

    private final TreeMap<Integer, Optional<byte[]>> notes = new TreeMap<>();
    private Optional<byte[]> label = Optional.empty();

    @Override
    public synchronized byte @Nullable [] get(int shard, Table table, byte[] key) {
        return table(shard, table).get(key);
    }

    @Override
    public void scan(int shard, Table table, byte[] prefix, byte[] from, Visitor visitor) {
        var fact = ceiling(shard, table, Arrays.compareUnsigned(prefix, from) > 0 ? prefix : from);
        while (fact != null && startsWith(fact.getKey(), prefix) && visitor.visit(fact.getKey(), fact.getValue())) {
            fact = ceiling(shard, table, FactKey.after(fact.getKey()));
        }
    }

    @Override
    public synchronized void write(List<Fact> batch) {
        var added = new ArrayList<Fact>();
        for (var fact : batch) {
            var before = table(fact.shard(), fact.table()).putIfAbsent(fact.key(), fact.value());
            if (before == null) {
                added.add(fact);
                staged.add(fact);
            } else if (!Arrays.equals(before, fact.value())) {
                throw new AssertionError(
                        "A key of " + fact.table() + " got a second value: " + Arrays.toString(fact.key()));
            }
        }
        undo.add(() -> added.forEach(fact -> table(fact.shard(), fact.table()).remove(fact.key())));
    }

    @Override
    public synchronized void flush() {
        undo.clear();
        staged.clear();
    }

    @Override
    public synchronized Optional<byte[]> readLabel() {
        return label;
    }

    @Override
    public synchronized void label(byte[] note) {
        var before = label;
        label = Optional.of(note);
        undo.add(() -> label = before);
    }

    @Override
    public synchronized Optional<byte[]> readNote(int shard) {
        return notes.getOrDefault(shard, Optional.empty());
    }

    @Override
    public synchronized void note(int shard, byte[] note) {
        var before = readNote(shard);
        notes.put(shard, Optional.of(note));
        undo.add(() -> notes.put(shard, before));
    }

    @Override
    public synchronized void drop(int shard) {
        staged.removeIf(fact -> fact.shard() == shard);
        var held = tables.subMap(firstTableOf(shard), firstTableOf(shard + 1));
        var dropped = new TreeMap<>(held);
        held.clear();
        undo.add(() -> tables.putAll(dropped));
    }

    @Override
    public synchronized void erase(List<Fact> gone) {
        var held = gone.stream()
                .filter(fact -> table(fact.shard(), fact.table()).remove(fact.key()) != null)
                .toList();
        undo.add(() -> held.forEach(fact -> table(fact.shard(), fact.table()).put(fact.key(), fact.value())));
    }

    @Override
    public synchronized void eraseBelow(int shard, Table table, byte[] end) {
        erase(table(shard, table).headMap(end).entrySet().stream()
                .map(fact -> new Fact(shard, table, fact.getKey(), fact.getValue()))
                .toList());
    }

    @Override
    public boolean reclaim() {
        return false;
    }

    /** Keeps what was flushed, and some prefix of the later batches and drops, less half of their facts. */
    public synchronized void crash(RandomGenerator random) {
        undo.subList(random.nextInt(undo.size() + 1), undo.size()).reversed().forEach(Runnable::run);
        staged.stream()
                .filter(fact -> (Arrays.hashCode(fact.key()) + fact.table().ordinal()) % 2 == 0)
                .forEach(fact -> table(fact.shard(), fact.table()).remove(fact.key()));
        flush();
    }

    /** A flushed backup of all that is readable now. */
    public synchronized MemoryFacts copy() {
        var copy = new MemoryFacts();
        tables.forEach((number, facts) -> copy.tables.put(number, new TreeMap<>(facts)));
        copy.notes.putAll(notes);
        copy.label = label;
        return copy;
    }

    private synchronized Map.@Nullable Entry<byte[], byte[]> ceiling(int shard, Table table, byte[] key) {
        return table(shard, table).ceilingEntry(key);
    }

    private NavigableMap<byte[], byte[]> table(int shard, Table table) {
        return tables.computeIfAbsent(
                firstTableOf(shard) + table.ordinal(), _ -> new TreeMap<>(Arrays::compareUnsigned));
    }

    private static int firstTableOf(int shard) {
        return shard << Byte.SIZE;
    }

    private static boolean startsWith(byte[] key, byte[] prefix) {
        return key.length >= prefix.length && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
    }
}
