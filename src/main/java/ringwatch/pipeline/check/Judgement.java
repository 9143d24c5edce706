package ringwatch.pipeline.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Invariant;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Subject;
import ringwatch.cluster.ledger.Verdict;
import ringwatch.cluster.reads.Reads;

/** All the checks of one transfer, side by side. The verdict comes when each has ended. Until then there are partial ones for the asking. */
final class Judgement {
    private static final Comparator<Evidence> BY_REASON = Comparator.comparing(Evidence::kind);

    private final List<Check> checks;
    private final Subject subject;
    private final Consumer<List<Reason>> onOnlyWeak;
    private final Consumer<Verdict> done;
    private final List<Evidence> findings = new ArrayList<>(0);
    /** The weak findings of unfinished checks, which lack only their evidence. */
    private final List<Reason> unread = new ArrayList<>(0);

    private int unfinished;
    private boolean hasToldWeak;

    /** So many of the findings have been in a partial verdict. */
    private int taken;

    /** {@code onOnlyWeak} gets the reasons if all searches end before the verdict, and found nothing strong. */
    Judgement(List<Check> checks, Subject subject, Consumer<List<Reason>> onOnlyWeak, Consumer<Verdict> done) {
        this.onOnlyWeak = onOnlyWeak;
        this.checks = checks;
        this.subject = subject;
        this.unfinished = checks.size();
        this.done = done;
    }

    /** There is a place among the head starts for each check, or none at all. */
    void begin(List<@Nullable HeadStart> starts, Reads reads) {
        for (int i = 0; i < checks.size(); i++) {
            var start = starts.isEmpty() ? null : starts.get(i);
            var part = new Part();
            (start != null ? start : checks.get(i)).judge(subject, reads, part::onWeak, part);
        }
    }

    /** What has been found since the last call, unless that is nothing or all checks have ended. From any thread. */
    synchronized Optional<Verdict> takePartial() {
        if (unfinished == 0 || taken == findings.size()) {
            return Optional.empty();
        }
        var fresh = findings.stream().skip(taken).sorted(BY_REASON).toList();
        taken = findings.size();
        return Optional.of(new Verdict(subject.position(), fresh));
    }

    /** Checks end on different threads when some have gone to the long lane. */
    private void onEnded(Optional<Evidence> found) {
        found.ifPresent(evidence -> {
            Invariant.checkWork(
                    evidence.highestPosition() <= subject.position(),
                    "evidence is no later than its transfer",
                    subject.position());
            findings.add(evidence);
        });
        if (--unfinished == 0) {
            findings.sort(BY_REASON);
            done.accept(new Verdict(subject.position(), findings));
        } else {
            tellIfOnlyWeak();
        }
    }

    private void tellIfOnlyWeak() {
        if (unfinished == unread.size() && !hasToldWeak && findings.stream().allMatch(Evidence::weak)) {
            hasToldWeak = true;
            onOnlyWeak.accept(Stream.concat(unread.stream(), findings.stream().map(Evidence::kind))
                    .sorted()
                    .toList());
        }
    }

    /** Hears from one check. Its end may overtake its word of a weak finding, on another thread. */
    private final class Part implements Consumer<Optional<Evidence>> {
        private @Nullable Reason weak;
        private boolean hasEnded;

        void onWeak(Reason reason) {
            synchronized (Judgement.this) {
                if (!hasEnded) {
                    weak = reason;
                    unread.add(reason);
                    tellIfOnlyWeak();
                }
            }
        }

        @Override
        public void accept(Optional<Evidence> found) {
            synchronized (Judgement.this) {
                hasEnded = true;
                unread.remove(weak);
                onEnded(found);
            }
        }
    }
}
