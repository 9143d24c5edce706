package ringwatch.pipeline.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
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

    static void begin(List<Check> checks, Subject subject, Reads reads, Consumer<Verdict> done) {
        var judgement = new Judgement(subject, checks.size(), done);
        checks.forEach(check -> check.judge(subject, reads, judgement::onEnded));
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
