package ringwatch.serve.casework;

import java.util.Optional;
import ringwatch.base.model.Action;
import ringwatch.base.model.Name;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.pipeline.sink.OpenedCases;

/**
 * Whether a case is open, without the counts of a {@link CaseState}.
 *
 * @param openSince a position: the latest of its last reopening, the one announced before its first open alert, and its
 *     opening from a weak alert
 */
public record CaseStatus(String id, History history, boolean isOpen, long openSince) {
    @WireId(719)
    record Of(String caseId, long through) implements Question.Query<CaseStatus> {}

    /** Whether it was forgotten before anyone had judged it, or a restore went back to before it was opened. */
    boolean isGone() {
        return !isOpen && history.closings().isEmpty();
    }

    /** Nothing if it is open. */
    public Optional<Action.Verb> outcome() {
        return history.outcome().filter(_ -> !isOpen);
    }

    static void serve(Archive archive, Answers answers) {
        answers.serve(Of.class, CaseStatus.class, (shard, ask) -> {
            var history = archive.history(Action.Target.CASE, Name.of(ask.caseId));
            long closed = CaseState.closedThrough(archive, shard, ask.caseId, history, ask.through);
            var open = archive.alertNumbers(shard, ask.caseId, closed, ask.through, 1);
            if (open.isEmpty()) {
                return new CaseStatus(ask.caseId, history, false, 0);
            }
            long raisedAt = OpenedCases.isId(ask.caseId)
                    ? OpenedCases.openedAt(archive.facts, shard, open.getFirst())
                    : archive.alert(shard, ask.caseId, open.getFirst()).announcedThrough();
            return new CaseStatus(ask.caseId, history, true, Math.max(raisedAt, history.reopenedAt()));
        });
    }
}
