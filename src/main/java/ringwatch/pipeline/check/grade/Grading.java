package ringwatch.pipeline.check.grade;

import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Subject;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.Agenda;
import ringwatch.pipeline.check.Turns;

/**
 * Gives one check's finding its strength. Strong evidence is searched for by itself, so that nothing found by accident can mask it.
 * Either search may end the check: with no finding there is no strong one, and a strong one is a finding. Only a weak one needs
 * both. They may end on different threads.
 */
public final class Grading {
    /** Puts the first moves of a search for strong evidence on an agenda. */
    public interface StrongSearch {
        void begin(Subject subject, Agenda agenda);
    }

    private final Subject subject;
    private final Reason reason;
    private final Turns.Giver turns;
    private final StrongSearch search;
    private final @Nullable Runnable onWeak;
    private final Consumer<Optional<Evidence>> done;
    private boolean hasBegun;

    // Changed under this object's lock.
    private @Nullable Evidence finding;
    private boolean lacksOnlyEvidence;
    private volatile boolean hasNothingStrong;
    private volatile boolean hasEnded;

    /** Only the subject's transfer and policy are used, so it may be that of a head start. */
    public Grading(
            Subject subject, Reason reason, Turns.Giver turns, StrongSearch search, Consumer<Optional<Evidence>> done) {
        this(subject, reason, turns, search, null, done);
    }

    /** {@code onWeak} runs if the finding is known to be weak while its evidence is still being read. */
    public Grading(
            Subject subject,
            Reason reason,
            Turns.Giver turns,
            StrongSearch search,
            @Nullable Runnable onWeak,
            Consumer<Optional<Evidence>> done) {
        this.onWeak = onWeak;
        this.subject = subject;
        this.reason = reason;
        this.turns = turns;
        this.search = search;
        this.done = done;
        this.hasNothingStrong = isBelowFloor();
    }

    /**
     * The ordinary search calls this on its own loop, once a finding is likely and at the latest when it has one. The transfer
     * must be announced at this position, and the reads as of that.
     */
    public void beginStrongSearch(long position, Reads reads) {
        if (takeStrongSearch()) {
            searchAfterAll(position, reads);
        }
    }

    /** For a head start of the strong search. If this returns true, it must end in {@link #onNothingStrong} or {@link #searchAfterAll}. */
    public boolean takeStrongSearch() {
        boolean isNeeded = !hasBegun && !hasEnded && subject.policy().rules().graded() && !isBelowFloor();
        hasBegun |= isNeeded;
        return isNeeded;
    }

    /** The transfer must be announced at this position, and the reads as of that. */
    public void searchAfterAll(long position, Reads reads) {
        start(search, position, reads, strong -> strong.ifPresentOrElse(_ -> end(strong), this::onNothingStrong));
    }

    public void onNothingStrong() {
        boolean isWeak;
        synchronized (this) {
            hasNothingStrong = true;
            isWeak = lacksOnlyEvidence && finding == null;
        }
        tellIf(isWeak);
        endIfWeak();
    }

    /** The ordinary search has ended with a finding, and now reads its evidence. Returns whether no row need wait for that. */
    public boolean onUnreadFinding() {
        if (onWeak == null || !subject.policy().rules().graded()) {
            return false;
        }
        boolean isWeak;
        synchronized (this) {
            isWeak = hasNothingStrong && !lacksOnlyEvidence;
            lacksOnlyEvidence = true;
        }
        tellIf(isWeak);
        return true;
    }

    public boolean hasEnded() {
        return hasEnded;
    }

    /** Likewise, for a quick look that may find strong evidence sooner than the search, and rules none out. */
    public void tryShortCut(long position, Reads reads, StrongSearch look) {
        if (hasBegun && !hasEnded && !hasNothingStrong) {
            start(look, position, reads, strong -> strong.ifPresent(_ -> end(strong)));
        }
    }

    public void onOrdinarySearchEnded(Optional<Evidence> found) {
        if (found.isEmpty()
                || !subject.policy().rules().graded()
                || !found.get().kind().isGraded()) {
            end(found.map(subject::floored));
        } else {
            synchronized (this) {
                finding = found.get();
            }
            endIfWeak();
        }
    }

    private void start(StrongSearch moves, long position, Reads reads, Consumer<Optional<Evidence>> then) {
        var judged = new Subject(position, subject.transfer(), subject.policy());
        var task = new Agenda.Task(agenda -> moves.begin(judged, agenda), () -> !hasEnded);
        new Agenda(turns, judged, task).start(reads, then);
    }

    private void tellIf(boolean isWeak) {
        if (isWeak && !hasEnded) {
            Objects.requireNonNull(onWeak).run();
        }
    }

    private boolean isBelowFloor() {
        return subject.policy().rules().isBelowFloor(reason, subject.transfer());
    }

    private void endIfWeak() {
        Evidence weak;
        synchronized (this) {
            weak = hasNothingStrong ? finding : null;
        }
        if (weak != null) {
            end(Optional.of(weak.asWeak()));
        }
    }

    private void end(Optional<Evidence> result) {
        boolean isFirst;
        synchronized (this) {
            isFirst = !hasEnded;
            hasEnded = true;
        }
        if (isFirst) {
            done.accept(result);
        }
    }
}
