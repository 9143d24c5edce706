package ringwatch.cluster.log;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import ringwatch.base.config.Sites;
import ringwatch.base.model.Member;

/**
 * The log of a cluster that was made from a backup. The backup stands for its first entry, which is trimmed from the
 * start. So an empty node never takes the log for the whole past: it copies from the others, as after any trim.
 */
public final class RestoredLog implements ReplicatedLog {
    /** The index of the restored ledger. The entries of the log beneath follow it. */
    public static final long BACKUP_INDEX = 1;

    private final ReplicatedLog beneath;

    public RestoredLog(ReplicatedLog beneath) {
        this.beneath = beneath;
    }

    @Override
    public Span read(long afterIndex, int maxBytes) {
        return afterIndex >= BACKUP_INDEX && beneath.read(afterIndex - BACKUP_INDEX, maxBytes) instanceof Entries span
                ? shifted(span)
                : new Trimmed();
    }

    @Override
    public Optional<Entries> pending() {
        return beneath.pending().map(RestoredLog::shifted);
    }

    private static Entries shifted(Entries span) {
        var entries = span.entries().stream()
                .map(entry -> new Entry(entry.index() + BACKUP_INDEX, entry.term(), entry.bytes()));
        return new Entries(entries.toList(), span.through() + BACKUP_INDEX, span.previousTerm());
    }

    @Override
    public void onPending(Runnable listener) {
        beneath.onPending(listener);
    }

    @Override
    public long committed() {
        return beneath.committed() + BACKUP_INDEX;
    }

    @Override
    public void trim(long throughIndex) {
        if (throughIndex > BACKUP_INDEX) {
            beneath.trim(throughIndex - BACKUP_INDEX);
        }
    }

    @Override
    public void onChange(Runnable listener) {
        beneath.onChange(listener);
    }

    @Override
    public State state() {
        return beneath.state();
    }

    @Override
    public List<Integer> seats() {
        return beneath.seats();
    }

    @Override
    public void append(byte[] entry) {
        beneath.append(entry);
    }

    @Override
    public void seat(long term, List<Member> seats, Sites sites) {
        beneath.seat(term, seats, sites);
    }

    @Override
    public void remember(long term, long index, List<Member> nodes) {
        beneath.remember(term, index - BACKUP_INDEX, nodes);
    }

    @Override
    public boolean hasRemembered() {
        return beneath.hasRemembered();
    }

    @Override
    public OptionalLong progress() {
        return beneath.progress();
    }

    @Override
    public long storedBytes() {
        return beneath.storedBytes();
    }

    @Override
    public void shutOut(List<Integer> left) {
        beneath.shutOut(left);
    }

    @Override
    public void handOver(int successor) {
        beneath.handOver(successor);
    }

    @Override
    public boolean sharesScarceCores() {
        return beneath.sharesScarceCores();
    }

    @Override
    public long diskLagNanos() {
        return beneath.diskLagNanos();
    }

    @Override
    public void declareLost(int node) {
        beneath.declareLost(node);
    }

    @Override
    public boolean mayWaitFor(int node) {
        return beneath.mayWaitFor(node);
    }
}
