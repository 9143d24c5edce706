package ringwatch.pipeline.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Invariant;
import ringwatch.base.model.Subject;
import ringwatch.cluster.ledger.Verdict;
import ringwatch.cluster.reads.Reads;

/** All the checks of one transfer, side by side. There is a verdict only when each has ended. */
final class Judgement {
    private final Subject subject;
    private final Consumer<Verdict> done;
    private final List<Evidence> findings = new ArrayList<>(0);
    private int unfinished;

    private Judgement(Subject subject, int checks, Consumer<Verdict> done) {
        this.subject = subject;
        this.unfinished = checks;
        this.done = done;
    }

    /** There is a place among the head starts for each check, or none at all. */
    static void begin(
            List<Check> checks,
            List<@Nullable HeadStart> starts,
            Subject subject,
            Reads reads,
            Consumer<Verdict> done) {
        var judgement = new Judgement(subject, checks.size(), done);
        for (int i = 0; i < checks.size(); i++) {
            var start = starts.isEmpty() ? null : starts.get(i);
            if (start != null) {
                start.judge(subject, reads, judgement::onEnded);
            } else {
                checks.get(i).judge(subject, reads, judgement::onEnded);
            }
        }
    }

    /** Checks end on different threads when some have gone to the long lane. */
    private synchronized void onEnded(Optional<Evidence> found) {
        found.ifPresent(evidence -> {
            Invariant.checkWork(
                    evidence.highestPosition() <= subject.position(),
                    "evidence is no later than its transfer",
                    subject.position());
            findings.add(evidence);
        });
        if (--unfinished == 0) {
            findings.sort(Comparator.comparing(Evidence::kind));
            done.accept(new Verdict(subject.position(), findings));
        }
    }
}
