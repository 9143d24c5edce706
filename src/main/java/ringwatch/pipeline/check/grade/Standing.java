package ringwatch.pipeline.check.grade;

import java.util.function.Consumer;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Since;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.pipeline.check.Agenda;
import ringwatch.pipeline.sink.Movement;
import ringwatch.store.Facts;
import ringwatch.store.Ref;
import ringwatch.store.Transfers;

/** What an edge does not tell of its transfer: the names, and whether it is undone at the judged transfer's position. */
public record Standing(Transfer transfer, boolean isUndone) {
    @WireId(421)
    record Wanted(long savedAt, long position, @Since(6) boolean settlementsStand) implements Question<Standing> {}

    public static void serve(Answers answers, Keys keys, Facts facts) {
        answers.serve(Wanted.class, Standing.class, (shard, wanted) -> {
            var transfer = Transfers.at(facts, shard, wanted.savedAt).transfer();
            return new Standing(
                    transfer,
                    Movement.isUndone(
                            keys, facts, transfer.id(), wanted.savedAt, wanted.position, wanted.settlementsStand));
        });
    }

    /** That of the judged transfer itself comes at once. */
    public static void read(Agenda agenda, Subject subject, long ref, Consumer<Standing> then) {
        if (Ref.position(ref) == subject.position()) {
            then.accept(new Standing(subject.transfer(), false));
        } else {
            agenda.ask(
                    Ref.idShard(ref),
                    new Wanted(
                            Ref.position(ref),
                            subject.position(),
                            subject.policy().settlementsStand()),
                    then);
        }
    }
}
