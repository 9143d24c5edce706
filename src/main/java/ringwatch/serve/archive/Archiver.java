package ringwatch.serve.archive;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Member;
import ringwatch.cluster.ledger.Archives;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.serve.shelf.Shelf;

/**
 * Copies the log from one of its followers, a page at a time, and tells the ledger how far it has come. Each page begins with the
 * archive's last entry, which proves that the two are one history. Owned by its loop, which it makes wait for the disk.
 */
public final class Archiver {
    /** With one trip and one sync, this is what the loss of the whole cluster costs. */
    private static final long PAUSE_NANOS = Nanos.millis(100);

    /** In a bucket. Each block is an object there, which costs a fee, and a round trip in a restore. */
    private static final long OBJECT_PAUSE_NANOS = Nanos.millis(500);

    private static final long TELL_NANOS = Nanos.seconds(1);
    private static final long DISK_RETRY_NANOS = Nanos.seconds(1);

    /** The way to the nodes. */
    public interface Cluster {
        /** Calls {@code then} once and later, on the loop. Without an answer in time, that is with {@link Answer.Unavailable}. */
        void ask(Member node, Request request, long patienceNanos, Consumer<Answer> then);
    }

    /** Called on the loop. */
    public interface Listener {
        /** The entries through this one are on disk. */
        void onCopied(long index);

        /**
         * Once: it has all that was saved before its start, and the ledger knows that.
         *
         * @param continuesBackup the newest that is whole
         * @param continuesBegun a backup that began lately, should that become whole
         */
        void onCaughtUp(Archives.Archive own, boolean continuesBackup, boolean continuesBegun);

        /** Its files may have been copied from another archive's, and it has taken an id of its own. */
        void onCopyFound();

        /** About once a second, with what the ledger says. */
        default void onStanding(Answer.Standing standing) {}

        /** It tries again by itself. */
        void onSetback(String cause);

        /** It has stopped, and only an operator or a new start can help. */
        void onRefused(String cause);
    }

    private final Loop loop;
    private final ArchiveWriter writer;
    private final Sources sources;
    private final Listener listener;

    /** Where the ledger lets an archive without entries begin. */
    private long startIndex = -1;

    /** What the ledger last had under its id. */
    private Archives.@Nullable Archive noted;

    private long goalIndex = Long.MAX_VALUE;
    private boolean hasCaughtUp;
    private boolean isRefused;

    /** Whether a page of this start has continued the archive. Until then the cluster is not asked to keep the log for it. */
    private boolean isOneHistory;

    public Archiver(Loop loop, ArchiveWriter writer, Cluster cluster, List<Member> members, Listener listener) {
        this.loop = loop;
        this.writer = writer;
        this.sources = new Sources(loop, writer.cluster(), cluster, members);
        this.listener = listener;
        this.isOneHistory = writer.last() == null;
    }

    public void start() {
        later(0, this::copy);
        later(0, this::look);
    }

    private void copy() {
        var last = writer.last();
        long afterIndex = last == null ? startIndex : last.index() - 1;
        if (afterIndex < 0) {
            later(PAUSE_NANOS, this::copy);
            return;
        }
        sources.ask(sources.current(), new Request.Entries(afterIndex), answer -> {
            if (answer instanceof Answer.Page page) {
                sources.learn(page);
                onPage(afterIndex, page);
            } else {
                onNoAnswer(answer);
                later(PAUSE_NANOS, this::copy);
            }
        });
    }

    private void onPage(long afterIndex, Answer.Page page) {
        var last = writer.last();
        var entries = page.entries();
        if (last != null && entries.isEmpty() && page.trimmedThrough() > afterIndex) {
            onOutrun(page.trimmedThrough());
        } else if (last != null && !entries.isEmpty()) {
            if (Block.fingerprintOf(entries.getFirst()) != Block.fingerprintOf(last)) {
                onOtherHistory("its entry " + last.index() + " is not the archive's");
                return;
            }
            isOneHistory = true;
            entries = entries.subList(1, entries.size());
        }
        if (entries.isEmpty()
                || sources.isAtLeader()
                || (!page.isFull() && entries.getLast().index() < page.ledgerIndex())) {
            sources.moveOn();
        }
        if (entries.isEmpty()) {
            later(PAUSE_NANOS, this::copy);
        } else {
            new ChunkFetch(loop, sources, entries, new Storing(afterIndex, page)).goOn();
        }
    }

    /** Comes before each note, which would overwrite what a clone has reported under the same id. */
    private void look() {
        tell(null);
    }

    private void tell(Archives.@Nullable Note note) {
        var last = writer.last();
        sources.tell(note, answer -> {
            if (!(answer instanceof Answer.Standing standing)) {
                sources.moveOn();
                onNoAnswer(answer);
            } else if (last != null && standing.archives().last().index() < last.index()) {
                onOtherHistory("its log ends before the archive's entry " + last.index());
            } else {
                sources.learn(standing.members());
                listener.onStanding(standing);
                onStanding(standing.archives());
            }
            var next = note == null && answer instanceof Answer.Standing standing && !isRefused && isOneHistory
                    ? noteAfter(standing)
                    : null;
            if (next != null) {
                tell(next);
            } else {
                later(hasCaughtUp ? TELL_NANOS : PAUSE_NANOS, this::look);
            }
        });
    }

    /** What may be a clone reports no progress until the cluster keeps the log for its original. */
    private Archives.@Nullable Note noteAfter(Answer.Standing standing) {
        var archives = standing.archives();
        boolean mustFork =
                writer.mayBeClone() && noted != null && !archives.isOutrun(noted) && !archives.hasForkAt(noted);
        return mustFork ? new Archives.Note.Remounted(writer.id()) : note();
    }

    /** While the label cannot be written it repeats what the ledger has, to show that it runs. */
    private Archives.@Nullable Note note() {
        try {
            boolean wasCopy = writer.isCopy();
            var note = writer.vouch();
            if (wasCopy) {
                listener.onCopyFound();
            }
            return note;
        } catch (IOException e) {
            onDiskFailed(e);
            return noted == null || writer.isCopy() ? null : new Archives.Note.Reached(noted);
        }
    }

    private void onStanding(Archives.State archives) {
        goalIndex = Math.min(goalIndex, archives.last().index());
        var own = archives.find(writer.id()).orElse(null);
        noted = own;
        if (own != null) {
            writer.compareWith(own);
        } else if (archives.unbroken().count() >= Archives.MOST) {
            refuse("The cluster has " + Archives.MOST
                    + " archives already. `archive --forget` drops one that no longer runs");
        }
        if (own == null || writer.isCopy()) {
            return;
        }
        if (writer.last() == null) {
            startIndex = own.throughIndex();
        } else if (!hasCaughtUp && own.throughIndex() >= goalIndex) {
            hasCaughtUp = true;
            var backup = archives.backup();
            listener.onCaughtUp(
                    own, backup != null && backup.index() > own.afterIndex(), continuesBegun(archives, own));
        }
    }

    private static boolean continuesBegun(Archives.State archives, Archives.Archive own) {
        var begun = archives.begun();
        return begun != null && begun.index() >= own.afterIndex();
    }

    private void onNoAnswer(Answer answer) {
        switch (answer) {
            case Answer.OtherCluster(var id) -> refuse("The nodes are those of another cluster, " + id);
            case Answer.Unavailable(var cause) -> listener.onSetback(cause);
            default -> throw new IllegalStateException("A node answered another request");
        }
    }

    private void onDiskFailed(IOException failure) {
        if (failure instanceof Shelf.KeysRefused) {
            refuse("The store no longer takes the archiver's keys: " + failure.getMessage());
        } else {
            listener.onSetback("cannot write the archive: " + failure.getMessage());
        }
    }

    private void onOutrun(long trimmedThrough) {
        refuse("The archive would have a gap: it fell too far behind, and the log is trimmed through entry "
                + trimmedThrough + ". Start a new archive in another folder, and then take a backup");
    }

    private void onOtherHistory(String how) {
        refuse("The cluster has another history than the archive: " + how
                + ". Its disks may have been set back. Keep this folder, and start a new archive in another");
    }

    private void refuse(String cause) {
        if (!isRefused) {
            isRefused = true;
            listener.onRefused(cause);
        }
    }

    private void later(long delayNanos, Runnable step) {
        loop.after(delayNanos, () -> {
            if (!isRefused) {
                step.run();
            }
        });
    }

    private final class Storing implements ChunkFetch.Listener {
        private final long afterIndex;
        private final Answer.Page page;

        Storing(long afterIndex, Answer.Page page) {
            this.afterIndex = afterIndex;
            this.page = page;
        }

        @Override
        public void onFetched(List<ReplicatedLog.Entry> entries, List<Block.Cited> chunks) {
            long index = entries.getLast().index();
            try {
                writer.append(afterIndex, entries, chunks);
                listener.onCopied(index);
                long pauseNanos = writer.paysForEachBlock() ? OBJECT_PAUSE_NANOS : PAUSE_NANOS;
                later(page.isFull() || !chunks.isEmpty() ? 0 : pauseNanos, Archiver.this::copy);
            } catch (IOException e) {
                onDiskFailed(e);
                later(DISK_RETRY_NANOS, Archiver.this::copy);
            }
        }

        @Override
        public void onReleased(long trimmedThrough) {
            onOutrun(trimmedThrough);
        }

        @Override
        public void onSetback(String cause) {
            listener.onSetback(cause);
        }
    }
}
