package ringwatch.cluster.placement;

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

/** How much of the log the archives may hold. Past that the leader waives their need, since service comes first. */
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

    /** From any thread: how much of the bound is used up, where 1 is all. */
    public double usedBy(Archives.State archives) {
        long mostBytes = presence.statuses()
                .mapToLong(status -> Math.max(Volume.RESERVE_BYTES, status.freeDiskBytes()) / ROOM_DIVISOR)
                .reduce(MOST_BYTES, Math::min);
        return Math.max((double) archives.heldBytes() / mostBytes, (double) archives.heldEntries() / mostEntries);
    }

    /** On the leader's front loop. */
    public void enforce(long nowNanos) {
        if (Math.abs(nowNanos - lookedNanos) < ROUND_NANOS) {
            return;
        }
        lookedNanos = nowNanos;
        var archives = ledger.archives().state();
        if (usedBy(archives) > 1) {
            if (!archives.archives().isEmpty()) {
                LOG.warn(
                        "An archive is {} entries and {} MiB behind, which is more than the nodes can keep for it."
                                + " The log is trimmed without it. Start a new archive, and then take a backup",
                        archives.heldEntries(),
                        archives.heldBytes() >> 20);
            }
            propose.accept(new Proposal.Archival(new Archives.Note.Waived(ledger.index())));
        }
    }

    /** From any thread: for an operator. Empty if there is no archive. */
    public Optional<String> summary(Archives.State archives) {
        if (archives.archives().isEmpty()) {
            return Optional.empty();
        } else if (archives.archives().stream().anyMatch(archives::isOutrun)) {
            return Optional.of("The log was trimmed past an archive. Start a new one, and then take a backup.");
        }
        return Optional.of(String.format(
                Locale.ROOT,
                "The %s is %.0f s behind, and holds %.0f%% of the log that it may.%s",
                archives.archives().size() == 1
                        ? "archive"
                        : "slowest of " + archives.archives().size() + " archives",
                archives.lagMicros() / 1e6,
                100 * usedBy(archives),
                archives.continuesBackup() ? "" : " No backup was taken since it began, so take one."));
    }
}
