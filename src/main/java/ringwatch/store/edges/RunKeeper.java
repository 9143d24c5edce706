package ringwatch.store.edges;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Invariant;
import ringwatch.store.Disk;
import ringwatch.store.EdgeStore;
import ringwatch.store.Ref;

/** The slow thread's work: it seals, merges and loads runs, and deletes those that no manifest or reader can need. */
final class RunKeeper {
    /**
     * The shards as they stood at a freeze.
     *
     * @param growing the arrivals that the writer goes on with. None of them is announced yet
     */
    private record Frozen(long position, List<Shard> shards, NewEdges growing) {}

    private final ShardStates shards;
    private final Disk disk;
    private final RunFiles files;
    private final Residence residence;
    private final AtomicReference<@Nullable Frozen> frozen = new AtomicReference<>();
    private final List<Load> loads = new ArrayList<>();

    /** The files of every manifest that a restart might find. */
    private final Set<String> promised = new HashSet<>();

    private Manifest latest;
    /** Edges with lower refs are to be erased. */
    private long minRef;

    private long replacedBytes;
    private final MergePolicy policy = new MergePolicy();

    RunKeeper(Disk disk, ShardStates shards, Residence residence, Manifest manifest) {
        this.disk = disk;
        this.residence = residence;
        this.shards = shards;
        files = new RunFiles(disk, residence, manifest.nextFileNumber());
        latest = manifest;
        var runs = files.open(manifest.runs());
        for (int i = 0; i < runs.size(); i++) {
            var run = runs.subList(i, i + 1);
            shards.update(manifest.runs().get(i).shard(), state -> state.withRuns(concat(List.of(state.runs()), run)));
        }
        onCheckpointed();
    }

    /** Called by the writer. The lock keeps {@link #deleteUnneeded} from missing the runs that it sets aside. */
    synchronized void freeze(long position, NewEdges growing) {
        boolean first = frozen.compareAndSet(null, new Frozen(position, shards.all(), growing));
        Invariant.check(first, "the last freeze was sealed", position);
    }

    Manifest seal() {
        var work = frozen.get();
        if (work == null) {
            throw new IllegalStateException("A freeze is sealed only once");
        }
        policy.onSealed(shards.recentBytes(_ -> true));
        var entries = new ArrayList<Manifest.Entry>();
        var numbers = IntStream.range(0, work.shards().size()).boxed().toList();
        Function<Integer, List<Run>> sealing = shard -> seal(shard, work);
        var sealed = policy.isPiling()
                ? disk.readEach(numbers, sealing)
                : numbers.stream().map(sealing).toList();
        for (int shard : numbers) {
            for (var run : sealed.get(shard)) {
                entries.add(new Manifest.Entry(shard, run.name(), run.fingerprint()));
            }
        }
        latest = new Manifest(work.position(), work.shards().size(), files.nextNumber(), entries);
        // Runs are read from memory or through open files, so nothing else misses one before the scrub.
        latest.files().forEach(disk::requireInPlace);
        promised.addAll(latest.files());
        frozen.set(null);
        return latest;
    }

    void onCheckpointed() {
        replacedBytes = 0;
        promised.clear();
        promised.addAll(latest.files());
        deleteUnneeded();
    }

    long replacedBytes() {
        return replacedBytes;
    }

    void eraseThrough(long position) {
        minRef = Ref.of(position + 1, 0);
    }

    /** Takes the shards with the most runs to merge, or else a run with edges to erase, or one that fits in memory again. */
    boolean compact(int shardsAtOnce) {
        record Due(int shard, List<Run> kept, List<Run> newest) {}
        var states = shards.all();
        var due = new ArrayList<Due>();
        for (int shard = 0; shard < states.size(); shard++) {
            var runs = List.of(states.get(shard).runs());
            int kept = runs.size()
                    - policy.newestToMerge(runs.stream().mapToLong(Run::size).toArray());
            if (kept < runs.size()) {
                due.add(new Due(shard, runs.subList(0, kept), runs.subList(kept, runs.size())));
            }
        }
        due.sort(Comparator.comparingInt(one -> -one.newest().size()));
        var chosen = due.stream().limit(shardsAtOnce).toList();
        var merged = disk.readEach(chosen, one -> files.write(one.shard(), one.newest(), minRef, Shard.MAX_REF));
        for (int i = 0; i < chosen.size(); i++) {
            int shard = chosen.get(i).shard();
            policy.onMerged(merged.get(i).stream().mapToLong(Run::size).sum());
            replaceRuns(shard, states.get(shard).epoch(), concat(chosen.get(i).kept(), merged.get(i)));
        }
        if (!chosen.isEmpty()) {
            deleteUnneeded();
        }
        return !chosen.isEmpty() || eraseFromOneRun(states) || residence.bringOneBack();
    }

    /** The oldest edges go first, so that every shard has its turn even if the cutoff moves on meanwhile. */
    private boolean eraseFromOneRun(List<Shard> states) {
        int chosen = 0;
        int index = -1;
        long oldest = minRef;
        for (int shard = 0; shard < states.size(); shard++) {
            var runs = states.get(shard).runs();
            for (int i = 0; i < runs.length; i++) {
                if (runs[i].bounds().minRef() < oldest) {
                    oldest = runs[i].bounds().minRef();
                    chosen = shard;
                    index = i;
                }
            }
        }
        if (index >= 0) {
            var runs = new ArrayList<>(List.of(states.get(chosen).runs()));
            runs.addAll(index, files.write(chosen, List.of(runs.remove(index)), minRef, Shard.MAX_REF));
            setRuns(chosen, states.get(chosen).epoch(), runs);
        }
        return index >= 0;
    }

    EdgeStore.Loader load(int shard) {
        var load = new Load(shard, shards.get(shard).epoch());
        loads.add(load);
        return load;
    }

    /** Gives the shard's runs for the manifest. If it was dropped since the freeze, they are for the manifest alone. */
    private List<Run> seal(int shard, Frozen work) {
        var before = work.shards().get(shard);
        var now = shards.get(shard);
        var older = List.of((now.epoch() == before.epoch() ? now : before).runs());
        var recent = Stream.of(before.recent())
                .filter(lists -> !lists.isAmong(work.growing()))
                .toList();
        if (recent.isEmpty()) {
            return older;
        }
        var sealed = files.write(shard, recent, 0, Shard.lastRefOf(work.position()));
        var unannounced = recent.stream()
                .map(lists -> lists.above(work.position()))
                .filter(lists -> lists.bytes() > 0)
                .toList();
        var runs = concat(older, sealed);
        int edges = sealed.stream().mapToInt(Run::size).sum();
        shards.updateIn(
                before.epoch(),
                shard,
                edges,
                state -> state.withRuns(runs).withOldestRecent(recent.size(), unannounced));
        return runs;
    }

    private void setRuns(int shard, int epoch, List<Run> runs) {
        replaceRuns(shard, epoch, runs);
        deleteUnneeded();
    }

    private void replaceRuns(int shard, int epoch, List<Run> runs) {
        replacedBytes += Stream.of(shards.get(shard).runs())
                .filter(run -> promised.contains(run.name()) && !runs.contains(run))
                .mapToLong(Run::byteSize)
                .sum();
        shards.updateIn(epoch, shard, 0, state -> state.withRuns(runs));
    }

    private void deleteUnneeded() {
        var needed = new HashSet<>(promised);
        statesInUse().stream().flatMap(state -> Stream.of(state.runs())).forEach(run -> needed.add(run.name()));
        loads.removeIf(load -> load.epoch != shards.get(load.shard).epoch());
        loads.stream().flatMap(Load::fileNames).forEach(needed::add);
        files.keepOnly(needed);
        residence.makeRoom();
    }

    private synchronized List<Shard> statesInUse() {
        var work = frozen.get();
        return work == null ? shards.all() : concat(shards.all(), work.shards());
    }

    private static <T> List<T> concat(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    /**
     * Streams a shard's pages into one run. They may come from copies that have erased differently, so a page that does
     * not fit the run's layout begins another, and the end merges them. Once it is no longer among the loads, it does nothing.
     */
    private final class Load implements EdgeStore.Loader {
        private final int shard;
        private final int epoch;
        private final List<Run> finished = new ArrayList<>();
        private EdgeBounds room = EdgeBounds.EMPTY;
        private RunFiles.@Nullable Draft draft;

        Load(int shard, int epoch) {
            this.shard = shard;
            this.epoch = epoch;
        }

        @Override
        public void append(EdgeStore.Page page) {
            var edges = Pages.read(page);
            if (edges.size() > 0 && loads.contains(this)) {
                draftFor(edges).append(new Merge(List.of(edges), Merge.Place.FIRST, 0, Shard.MAX_REF));
            }
        }

        @Override
        public long memoryBytes() {
            if (loads.contains(this)) {
                endDraft();
            }
            return residence.bytesFor(finished);
        }

        @Override
        public void finish() {
            if (!loads.remove(this)) {
                return;
            }
            endDraft();
            if (!finished.isEmpty()) {
                var held = List.of(shards.get(shard).runs());
                var runs = concat(finished, held);
                // A load that is repeated after a crash may meet its own earlier result. A merge keeps each edge once.
                boolean overlaps = finished.size() > 1
                        || Source.boundsOf(held).minRef()
                                <= Source.boundsOf(finished).maxRef();
                setRuns(shard, epoch, overlaps ? files.write(shard, runs, minRef, Shard.MAX_REF) : runs);
            }
        }

        @Override
        public void abandon() {
            loads.remove(this);
            deleteUnneeded();
        }

        Stream<String> fileNames() {
            return Stream.concat(
                    finished.stream().map(Run::name), Stream.ofNullable(draft).map(RunFiles.Draft::name));
        }

        private void endDraft() {
            if (draft != null) {
                finished.add(draft.finish(List.of()));
                draft = null;
            }
        }

        /** The room only widens, so each state of a source begins one run at most. */
        private RunFiles.Draft draftFor(Run page) {
            if (draft != null && room.contains(page.bounds())) {
                return draft;
            }
            endDraft();
            room = room.union(page.room());
            draft = files.draft(shard, room);
            return draft;
        }
    }
}
