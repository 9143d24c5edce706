package ringwatch.store.edges;

import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import ringwatch.store.Disk;

/** Names, writes and deletes the files of runs. Owned by the slow thread. */
final class RunFiles {
    static final String SUFFIX = ".run";

    /** A run being written. */
    final class Draft {
        private final String name;
        private final Disk.NewFile file;
        private final RunWriter writer;

        private Draft(int shard, EdgeBounds room) {
            name = "edges-" + shard + "-" + nextNumber++ + SUFFIX;
            file = disk.create(name);
            writer = new RunWriter(file::append, room);
            present.add(name);
        }

        String name() {
            return name;
        }

        void append(Merge merge) {
            writer.copy(merge, Integer.MAX_VALUE);
        }

        Run finish(List<? extends Source> replaced) {
            var footer = writer.finish();
            file.finish();
            return residence.openNew(name, footer, replaced);
        }
    }

    private final Disk disk;
    private final Residence residence;
    private final NavigableSet<String> present = new TreeSet<>();
    private long nextNumber;

    RunFiles(Disk disk, Residence residence, long nextNumber) {
        this.residence = residence;
        this.disk = disk;
        this.nextNumber = nextNumber;
        disk.list().stream().filter(name -> name.endsWith(SUFFIX)).forEach(present::add);
    }

    long nextNumber() {
        return nextNumber;
    }

    List<Run> open(List<Manifest.Entry> entries) {
        var runs = residence.openAll(entries.stream().map(Manifest.Entry::file).toList());
        for (int i = 0; i < runs.size(); i++) {
            var _ = entries.get(i).require(runs.get(i));
        }
        return runs;
    }

    /** The slow thread may have helpers that write runs, while it waits for them. */
    synchronized Draft draft(int shard, EdgeBounds room) {
        return new Draft(shard, room);
    }

    /** Writes the sources' edges between two refs as one run, or as none if there are none. */
    List<Run> write(int shard, List<? extends Source> sources, long minRef, long maxRef) {
        var merge = new Merge(sources, Merge.Place.FIRST, minRef, maxRef);
        if (merge.exhausted()) {
            return List.of();
        }
        var draft = draft(shard, Source.boundsOf(sources));
        draft.append(merge);
        return List.of(draft.finish(sources));
    }

    void keepOnly(Set<String> needed) {
        present.stream().filter(name -> !needed.contains(name)).forEach(disk::delete);
        present.retainAll(needed);
    }
}
