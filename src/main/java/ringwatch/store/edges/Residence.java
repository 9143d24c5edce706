package ringwatch.store.edges;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.store.Damaged;
import ringwatch.store.Disk;
import ringwatch.store.EdgeMemory;
import ringwatch.store.EdgeStore;
import ringwatch.store.Memory;
import ringwatch.store.edges.Run.Footer;
import ringwatch.store.edges.Run.Form;

/** Keeps the runs to the {@link MemoryPlan}, and gives the cache what they leave. Owned by the slow thread, but where it says otherwise. */
final class Residence {
    private final Disk disk;
    private final ShardStates shards;
    private final Memory memory;
    private final BlockCache cache;
    private List<Run> cold = List.of();
    private volatile LongSupplier leftBytes = () -> 0;

    Residence(Disk disk, ShardStates shards) {
        this.disk = disk;
        this.shards = shards;
        memory = disk.memory();
        cache = new BlockCache(memory);
    }

    /** From any thread. */
    void leave(LongSupplier bytes) {
        leftBytes = bytes;
    }

    /** For a store that has no runs yet. */
    List<Run> openAll(List<String> names) {
        var footers = disk.readEach(names, this::footerOf);
        var plan = MemoryPlan.of(footers, roomBytes());
        var numbers = IntStream.range(0, names.size()).boxed().toList();
        return disk.readEach(numbers, i -> open(names.get(i), plan.formOf(footers.get(i))));
    }

    /** Opens a run that is to take the place of some sources. */
    Run openNew(String name, Footer footer, List<? extends Source> replaced) {
        var others = shards.runs().filter(run -> !replaced.contains(run)).map(Run::footer);
        return open(
                name,
                MemoryPlan.of(Stream.concat(others, Stream.of(footer)).toList(), roomBytes())
                        .formOf(footer));
    }

    /** From any thread. */
    boolean needsFitting() {
        var use = use();
        return !misfits().isEmpty()
                || (use.cacheBytes() > 0 && use.wholeBytes() + use.summaryBytes() + use.cacheBytes() > roomBytes());
    }

    /** After the runs or their room have changed. The cache goes first, since summaries take memory before their runs give any. */
    void makeRoom() {
        var misfits = misfits();
        long plannedBytes = shards.runs()
                .mapToLong(run -> run.footer().memoryBytes(misfits.getOrDefault(run, run.form())))
                .sum();
        cache.shrinkTo(roomBytes() - plannedBytes);
        misfits.forEach((run, form) -> replace(run, open(run.name(), form)));
        fitCache();
    }

    /** The runs that take too much, and the bare ones that need not be, with the form that each should have. */
    private Map<Run, Form> misfits() {
        var runs = shards.runs().toList();
        var plan = MemoryPlan.of(runs.stream().map(Run::footer).toList(), roomBytes());
        var withSlack = planWithSlack();
        var misfits = new LinkedHashMap<Run, Form>();
        for (var run : runs) {
            var form = plan.formOf(run.footer());
            if (form.compareTo(run.form()) < 0) {
                misfits.put(run, form);
            } else if (run.form() == Form.BARE && withSlack.formOf(run.footer()) != Form.BARE) {
                misfits.put(run, Form.COLD);
            }
        }
        return misfits;
    }

    /** Brings one run wholly into memory if there is room for that, and returns whether it did. */
    boolean bringOneBack() {
        makeRoom();
        var plan = planWithSlack();
        var run = shards.runs()
                .filter(one -> one.form() != Form.WHOLE && plan.formOf(one.footer()) == Form.WHOLE)
                .min(Comparator.comparingLong(Run::byteSize))
                .orElse(null);
        if (run == null) {
            return false;
        }
        var better = Run.open(run.name(), disk.load(run.name()));
        // It may find no memory until the collector has freed some.
        if (better.form() == Form.WHOLE) {
            replace(run, better);
            fitCache();
        }
        return better.form() == Form.WHOLE;
    }

    /** From any thread. */
    long leastBytes() {
        return MemoryPlan.leastBytes(footers());
    }

    /** What further runs would add to {@link #leastBytes}. */
    long bytesFor(List<Run> further) {
        var held = footers();
        var all =
                Stream.concat(held.stream(), further.stream().map(Run::footer)).toList();
        return MemoryPlan.leastBytes(all) - MemoryPlan.leastBytes(held);
    }

    /** From any thread. */
    EdgeMemory use() {
        long coldBytes = shards.runs()
                .filter(run -> run.form() != Form.WHOLE)
                .mapToLong(Run::byteSize)
                .sum();
        return new EdgeMemory(heldBytes(Form.WHOLE), heldBytes(Form.COLD), cache.bytes(), coldBytes, cache.diskReads());
    }

    /** From any thread. A run that should be whole is cold for now, if garbage still holds the memory for it. */
    private Run open(String name, Form form) {
        var run = Run.open(name, form == Form.WHOLE ? disk.load(name) : disk.open(name));
        return form != Form.BARE && run.form() == Form.BARE ? run.asCold(memory, cache) : run;
    }

    private Footer footerOf(String name) {
        var file = disk.open(name);
        try {
            return Run.footerOf(name, file);
        } finally {
            file.close();
        }
    }

    /** Changes nothing if its shard was dropped meanwhile. */
    private void replace(Run run, Run replacement) {
        if (replacement.fingerprint() != run.fingerprint()) {
            throw new Damaged(run.name() + " is no longer the run that it was");
        }
        for (int shard = 0; shard < shards.all().size(); shard++) {
            if (List.of(shards.get(shard).runs()).contains(run)) {
                shards.update(
                        shard,
                        state -> state.withRuns(Stream.of(state.runs())
                                .map(one -> one.equals(run) ? replacement : one)
                                .toList()));
            }
        }
        if (run.form() == Form.WHOLE) {
            memory.onUnused(run.memoryBytes());
        }
    }

    /** It leaves room for the runs that are due to come back. */
    private void fitCache() {
        var before = cold;
        cold = shards.runs().filter(run -> run.form() == Form.COLD).toList();
        for (var run : before) {
            if (!cold.contains(run)) {
                run.leaveCache();
                memory.onUnused(run.memoryBytes());
            }
        }
        long chunkBytes = disk.memoryBytes() / BlockCache.MOST_CHUNKS;
        long usefulBytes = cold.isEmpty()
                ? 0
                : 2 * (chunkBytes + cold.stream().mapToLong(Run::byteSize).sum());
        var plan = planWithSlack();
        long takenBytes = shards.runs()
                .mapToLong(run -> Math.max(run.memoryBytes(), run.footer().memoryBytes(plan.formOf(run.footer()))))
                .sum();
        cache.resize(Math.min(usefulBytes, roomBytes() - takenBytes), chunkBytes);
    }

    private MemoryPlan planWithSlack() {
        return MemoryPlan.of(footers(), roomBytes() - roomBytes() / EdgeStore.SLACK_DIVISOR);
    }

    private long heldBytes(Form form) {
        return shards.runs()
                .filter(run -> run.form() == form)
                .mapToLong(Run::memoryBytes)
                .sum();
    }

    private List<Footer> footers() {
        return shards.runs().map(Run::footer).toList();
    }

    private long roomBytes() {
        return Math.max(0, disk.memoryBytes() - leftBytes.getAsLong());
    }
}
