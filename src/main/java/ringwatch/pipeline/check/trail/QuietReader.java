package ringwatch.pipeline.check.trail;

import java.util.Optional;
import java.util.function.Consumer;
import ringwatch.base.model.Keys;
import ringwatch.pipeline.check.Agenda;
import ringwatch.pipeline.check.grade.Exemptions;
import ringwatch.pipeline.check.lists.ListCache;

/** Gets the answers to {@link QuietLegs}, from this node's memory where it can. */
record QuietReader(Keys keys, ListCache lists, Exemptions exemptions) {
    private static final Optional<Boolean> OF_NO_WEIGHT = Optional.of(false);

    /** An answer from memory comes at once, so that the next leg's questions join this round. */
    void ask(Agenda agenda, QuietLegs question, Consumer<QuietLegs.Found> then) {
        long account = question.account();
        var isExempt = question.weighsExemption() ? exemptions.isExempt(account, question.position()) : OF_NO_WEIGHT;
        if (isExempt.orElse(false)) {
            then.accept(QuietLegs.Found.NEVER_CALM);
            return;
        }
        var selector =
                isExempt.isEmpty() ? null : lists.selector(account, question.forgottenThrough(), question.position());
        if (selector == null) {
            agenda.ask(keys.shard(account), question, then);
        } else {
            agenda.chargeQuestion();
            then.accept(question.by(selector));
        }
    }
}
