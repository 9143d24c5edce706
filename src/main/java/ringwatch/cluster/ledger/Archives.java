package ringwatch.cluster.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Since;

/**
 * How far each archive has copied the log, and when the last backup was taken. No trim passes what an archive still needs, until
 * the leader <i>waives</i> that. An archive that a trim has passed is <i>outrun</i>, and holds nothing. Owned by the ledger.
 */
public final class Archives {
    public static final int MOST = 4;

    /** An archive that starts this soon after a backup began still continues that backup. */
    private static final long BACKUP_HOLDS_MICROS = 300_000_000;

    /** An archiver may run in a new machine each time. */
    private static final int MOST_FORKS = 64;

    private static final long MARK_EVERY_BYTES = 16 << 20;

    /**
     * It has the entries above {@code afterIndex} on its disk, and needs those above {@code throughIndex}.
     *
     * @param atMicros the time of its last entry
     * @param heardIndex the entry with its last note, which the ledger fills in. 0 before format 5
     */
    public record Archive(
            String id,
            long afterIndex,
            long throughIndex,
            long atMicros,
            @Since(5) long heardIndex) {
        private static final int NAME_LENGTH = 8;

        public Archive(String id, long afterIndex, long throughIndex, long atMicros) {
            this(id, afterIndex, throughIndex, atMicros, 0);
        }

        /** For people. */
        public String name() {
            return id.substring(0, Math.min(id.length(), NAME_LENGTH));
        }

        /** It also has the entry after {@code throughIndex}, by which it knows the next page. */
        public boolean has(long index) {
            return afterIndex < index && index <= throughIndex + 1;
        }
    }

    /** Where an archive stood when it came back on another mount. That may have been a clone, whose original needs the log from here. */
    public record Fork(String id, long throughIndex) {}

    /** An entry's index and time. */
    public record Moment(long index, long micros) {}

    /** The log had had so many bytes at this index. */
    public record Mark(long index, long bytes) {}

    /** What a proposal says of them. The order of the kinds is part of the stored format. */
    public sealed interface Note {
        /** An archive without an entry. The ledger chooses where it starts. */
        record Began(String id) implements Note {}

        record Reached(Archive archive) implements Note {}

        /** A backup as of this entry is whole. */
        record BackedUp(Moment of) implements Note {}

        /** Trims may go through this index, whoever needs the entries. */
        record Waived(long throughIndex) implements Note {}

        /** Until format 5: an operator gives all archives up. */
        record Forgotten() implements Note {}

        /** An operator gives one archive up. If it still runs, it comes back with its next note. */
        @Since(5)
        record Dropped(String id) implements Note {}

        /** It goes on from a {@link Fork}. */
        @Since(6)
        record Remounted(String id) implements Note {}

        /** Backups and archives use the key of this id from now on. Unless it {@code replaces}, it counts only as the first. */
        @Since(6)
        record Keyed(String keyId, boolean replaces) implements Note {}
    }

    /**
     * All of it, for any thread.
     *
     * @param last the last entry
     * @param begun the entry before a backup that began lately. Before format 5, only if no archive was known then
     * @param backup the newest that is whole
     * @param keyId of the backup key. Null while that is the one that the cluster was made with, or it has none
     */
    public record State(
            List<Archive> archives,
            Moment last,
            @Nullable Moment begun,
            @Nullable Moment backup,
            long waivedThrough,
            long trimmedThrough,
            long bytes,
            List<Mark> marks,
            @Since(6) List<Fork> forks,
            @Since(6) @Nullable String keyId) {

        public Optional<Archive> find(String id) {
            return archives.stream().filter(archive -> archive.id.equals(id)).findAny();
        }

        public boolean isOutrun(Archive archive) {
            return archive.throughIndex < trimmedThrough;
        }

        /** Whether a restore could go on from the last backup with some archive. */
        public boolean continuesBackup() {
            var newest = backup;
            return newest != null && unbroken().anyMatch(archive -> archive.has(newest.index));
        }

        /** Of the archive that is furthest behind, by the entries' times. */
        public long lagMicros() {
            return archives.stream()
                    .mapToLong(archive -> last.micros - archive.atMicros)
                    .reduce(0, Math::max);
        }

        /** With one node's share of the parcels, and up to 16 MiB too many. */
        public long bytesAfter(long index) {
            return index >= last.index
                    ? 0
                    : bytes
                            - marks.stream()
                                    .filter(mark -> mark.index <= index)
                                    .mapToLong(Mark::bytes)
                                    .reduce(0, Math::max);
        }

        public boolean hasForkAt(Archive archive) {
            return forks.contains(new Fork(archive.id, archive.throughIndex));
        }

        /** The {@link #certainNeeds}, and those of the originals that forks may have left behind. */
        public Stream<Long> needs() {
            return Stream.concat(certainNeeds(), forks.stream().map(Fork::throughIndex));
        }

        /** For each archive, and for one that may yet continue a backup: the index above which it needs the log. */
        public Stream<Long> certainNeeds() {
            return Stream.concat(
                    unbroken().map(Archive::throughIndex),
                    Stream.ofNullable(begun).map(Moment::index));
        }

        public long trimLimit() {
            return Math.max(needs().reduce(last.index, Math::min), waivedThrough);
        }

        public Stream<Archive> unbroken() {
            return archives.stream().filter(archive -> !isOutrun(archive));
        }
    }

    private final List<Archive> archives = new ArrayList<>();
    private final List<Mark> marks = new ArrayList<>();
    private final List<Fork> forks = new ArrayList<>();
    private boolean standAlone;
    private long index;
    private long micros;
    private @Nullable Moment begun;
    private @Nullable Moment backup;
    private @Nullable String keyId;
    private long waivedThrough;
    private long trimmedThrough;
    private long bytes;

    Archives(@Nullable State state) {
        if (state != null) {
            archives.addAll(state.archives);
            marks.addAll(state.marks);
            forks.addAll(state.forks);
            index = state.last.index;
            micros = state.last.micros;
            begun = state.begun;
            backup = state.backup;
            keyId = state.keyId;
            waivedThrough = state.waivedThrough;
            trimmedThrough = state.trimmedThrough;
            bytes = state.bytes;
        }
    }

    public State state() {
        return new State(
                List.copyOf(archives),
                new Moment(index, micros),
                begun,
                backup,
                waivedThrough,
                trimmedThrough,
                bytes,
                List.copyOf(marks),
                List.copyOf(forks),
                keyId);
    }

    /** Before the entry takes effect. */
    void onEntry(Envelope.Opened entry, Placement placement, int formatInForce) {
        standAlone = LogRule.ARCHIVES_STAND_ALONE.holdsIn(formatInForce);
        index = entry.index();
        micros = entry.wallMicros();
        bytes += entry.bytesOnOneOf(placement.members().size());
        if (bytes - (marks.isEmpty() ? 0 : marks.getLast().bytes) >= MARK_EVERY_BYTES) {
            marks.add(new Mark(index, bytes));
        }
        if (begun != null && (Math.abs(micros - begun.micros) > BACKUP_HOLDS_MICROS || begun.index < trimmedThrough)) {
            begun = null;
        }
    }

    void onBackupBegan() {
        begun = standAlone || state().unbroken().findAny().isEmpty() ? new Moment(index - 1, micros) : null;
    }

    void note(Note note) {
        switch (note) {
            case Note.Began(var id) -> {
                var start = begun != null ? begun : new Moment(index - 1, micros);
                if (state().unbroken().noneMatch(archive -> archive.id.equals(id))) {
                    put(new Archive(id, start.index, start.index, start.micros));
                }
            }
            case Note.Reached(var archive) -> {
                long known = state().find(archive.id).map(Archive::throughIndex).orElse(0L);
                if (archive.throughIndex >= Math.max(known, trimmedThrough) && archive.throughIndex < index) {
                    put(archive);
                }
            }
            case Note.BackedUp(var of) -> backup = backup == null || of.index > backup.index ? of : backup;
            case Note.Waived(long through) -> waivedThrough = Math.max(waivedThrough, Math.min(through, index));
            case Note.Forgotten _ -> {
                if (!standAlone) {
                    archives.clear();
                }
            }
            case Note.Dropped(var id) -> {
                archives.removeIf(archive -> archive.id.equals(id));
                forks.removeIf(fork -> fork.id.equals(id));
            }
            case Note.Remounted(var id) -> state().find(id).ifPresent(this::forkAt);
            case Note.Keyed(var id, boolean replaces) -> keyId = replaces || keyId == null ? id : keyId;
        }
    }

    /** Gives how far the log is trimmed, when the shards would allow it through an index. */
    long trim(long allowedIndex) {
        long limit = state().trimLimit();
        long through = limit < index ? Math.min(allowedIndex, limit) : allowedIndex;
        trimmedThrough = Math.max(trimmedThrough, through);
        forks.removeIf(fork -> fork.throughIndex < trimmedThrough);
        while (marks.size() > 1 && marks.get(1).index <= trimmedThrough) {
            marks.removeFirst();
        }
        return through;
    }

    private void forkAt(Archive archive) {
        if (!state().isOutrun(archive) && !state().hasForkAt(archive)) {
            forks.add(new Fork(archive.id, archive.throughIndex));
            if (forks.size() > MOST_FORKS) {
                forks.removeFirst();
            }
        }
    }

    /** One that is outrun stays, for the alert's sake, until a new one takes its place. */
    private void put(Archive archive) {
        if (!archives.removeIf(known -> known.id.equals(archive.id))) {
            archives.removeIf(state()::isOutrun);
        }
        if (archives.size() < MOST) {
            archives.add(new Archive(
                    archive.id, archive.afterIndex, archive.throughIndex, archive.atMicros, standAlone ? index : 0));
        }
    }
}
