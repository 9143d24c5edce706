package ringwatch.pipeline.check.grade;

import java.util.function.Consumer;
import ringwatch.base.model.Event;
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
import ringwatch.store.TransferCache;

/**
 * What an edge does not tell of its transfer: the names, and whether it is undone at the judged transfer's position.
 *
 * @param isImported told only to a check under format 6, which is one whose settlements stand
 */
public record Standing(
        Transfer transfer, boolean isUndone, @Since(6) boolean isImported) {
    @WireId(421)
    record Wanted(long savedAt, long position, @Since(6) boolean settlementsStand) implements Question<Standing> {}

    public static void serve(Answers answers, Keys keys, Facts facts) {
        serve(answers, keys, facts, new TransferCache(facts, 2));
    }

    /** A busy account's transfers are asked for again at each of its payments. */
    public static void serve(Answers answers, Keys keys, Facts facts, TransferCache transfers) {
        answers.serve(Wanted.class, Standing.class, (shard, wanted) -> {
            var payment = transfers.paymentAt(shard, wanted.savedAt);
            var transfer = payment.transfer();
            return new Standing(
                    transfer,
                    Movement.isUndone(keys, facts, transfer, wanted.savedAt, wanted.position, wanted.settlementsStand),
                    wanted.settlementsStand && payment instanceof Event.History);
        });
    }

    /** That of the judged transfer itself comes at once. */
    public static void read(Agenda agenda, Subject subject, long ref, Consumer<Standing> then) {
        read(agenda, subject, ref, subject.position(), then);
    }

    /** As of an earlier position. At the transfer's own nothing can have undone it, which spares its shard two look-ups. */
    public static void read(Agenda agenda, Subject subject, long ref, long position, Consumer<Standing> then) {
        if (Ref.position(ref) == subject.position()) {
            then.accept(new Standing(subject.transfer(), false, false));
        } else {
            agenda.ask(
                    Ref.idShard(ref),
                    new Wanted(Ref.position(ref), position, subject.policy().settlementsStand()),
                    then);
        }
    }
}
