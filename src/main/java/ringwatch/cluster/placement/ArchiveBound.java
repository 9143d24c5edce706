package ringwatch.cluster.placement;

import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.files.Volume;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Archives;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Proposal;
import ringwatch.cluster.mesh.Presence;

/** How much of the log the archives may hold. Past that the leader waives the need of those that are so far behind, since service comes first. */
public final class ArchiveBound {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveBound.class);

    /** A member reads all of its log at a start. */
    private static final long MOST_BYTES = 16L << 30;

    /** Of the room that the fullest disk has left. */
    private static final int ROOM_DIVISOR = 4;

    private static final long ROUND_NANOS = Nanos.seconds(1);

    private final Ledger ledger;
    private final Presence presence;
    private final Consumer<Proposal> propose;
    private final long mostEntries;
    private long lookedNanos;

    /** An idle cluster makes many small entries, which would slow a start too, hence {@code mostEntries}. */
    public ArchiveBound(Ledger ledger, Presence presence, Consumer<Proposal> propose, long mostEntries) {
        this.ledger = ledger;
        this.presence = presence;
        this.propose = propose;
        this.mostEntries = mostEntries;
    }

    /** From any thread: how much of the bound the slowest archive has used up, where 1 is all. */
    public double usedBy(Archives.State archives) {
        return archives.unbroken()
                .mapToDouble(archive -> usedAfter(archive.throughIndex(), archives))
                .reduce(0, Math::max);
    }

    private double usedAfter(long index, Archives.State archives) {
        long mostBytes = presence.statuses()
                .mapToLong(status -> Math.max(Volume.RESERVE_BYTES, status.freeDiskBytes()) / ROOM_DIVISOR)
                .reduce(MOST_BYTES, Math::min);
        return Math.max(
                (double) archives.bytesAfter(index) / mostBytes,
                (double) (archives.last().index() - index) / mostEntries);
    }

    /** On the leader's front loop. */
    public void enforce(long nowNanos) {
        if (Math.abs(nowNanos - lookedNanos) < ROUND_NANOS) {
            return;
        }
        lookedNanos = nowNanos;
        var archives = ledger.archives().state();
        boolean forksGiveWay = !archives.forks().isEmpty() && parcelsHoldBackALeaver();
        if (usedAfter(archives.trimLimit(), archives) <= 1 && !forksGiveWay) {
            return;
        }
        long through = (forksGiveWay ? archives.certainNeeds() : archives.needs())
                .filter(index -> usedAfter(index, archives) <= 1)
                .reduce(ledger.index(), Math::min);
        archives.unbroken()
                .filter(archive -> archive.throughIndex() < through)
                .forEach(archive -> LOG.warn(
                        "Archive {} is {} entries and {} MiB behind, which is more than the nodes can keep for it."
                                + " The log is trimmed without it. Start a new archive, and then take a backup",
                        archive.name(),
                        ledger.index() - archive.throughIndex(),
                        archives.bytesAfter(archive.throughIndex()) >> 20));
        propose.accept(new Proposal.Archival(new Archives.Note.Waived(through)));
    }

    /** An operator shall not wait for the sake of an archive that may not exist. */
    private boolean parcelsHoldBackALeaver() {
        return ledger.placement().retired().stream()
                .anyMatch(node -> !ledger.placement().left().contains(node)
                        && !ledger.parcels().keptBy(node).isEmpty());
    }

    /** From any thread: for an operator, a word on each archive. Empty if there is none. */
    public Optional<String> summary(Archives.State archives) {
        return archives.archives().stream()
                .sorted(Comparator.comparing(Archives.Archive::id))
                .map(archive -> summary(archive, archives))
                .reduce((one, other) -> one + " " + other);
    }

    private String summary(Archives.Archive archive, Archives.State archives) {
        if (archives.isOutrun(archive)) {
            return "The log was trimmed past archive " + archive.name()
                    + ". Start a new one and then take a backup, or forget it.";
        }
        var backup = archives.backup();
        return String.format(
                Locale.ROOT,
                "The archive %s is %.0f s behind, and holds %.0f%% of the log that it may.%s",
                archive.name(),
                Math.max(0, archives.last().micros() - archive.atMicros()) / 1e6,
                100 * usedAfter(archive.throughIndex(), archives),
                backup == null || backup.index() <= archive.afterIndex()
                        ? " No backup was taken since it began, so take one."
                        : archive.has(backup.index()) ? "" : " It has not reached the last backup.");
    }
}
