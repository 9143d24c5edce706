package ringwatch.pipeline.check.trail;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Keys;
import ringwatch.pipeline.check.Agenda;
import ringwatch.pipeline.check.grade.Exemptions;
import ringwatch.pipeline.check.lists.ListCache;
import ringwatch.store.Edge;
import ringwatch.store.Selection;

/** Gets the answers to {@link QuietLegs}. */
interface QuietReader {
    Keys keys();

    /** An answer from memory comes at once, so that the next leg's questions join this round. */
    void ask(Agenda agenda, QuietLegs question, Consumer<QuietLegs.Found> then);

    /** At the question's position, from this node's memory where it can. */
    record Stored(Keys keys, ListCache lists, Exemptions exemptions) implements QuietReader {
        private static final Optional<Boolean> OF_NO_WEIGHT = Optional.of(false);

        @Override
        public void ask(Agenda agenda, QuietLegs question, Consumer<QuietLegs.Found> then) {
            var known = fromMemory(agenda, question, UnaryOperator.identity());
            if (known == null) {
                agenda.ask(keys.shard(question.account()), question, then);
            } else {
                then.accept(known);
            }
        }

        /** Null if the shard must be asked. {@code amended} may add to the account's cached lists. */
        QuietLegs.@Nullable Found fromMemory(
                Agenda agenda, QuietLegs question, UnaryOperator<Function<Selection, List<Edge>>> amended) {
            long account = question.account();
            var isExempt =
                    question.weighsExemption() ? exemptions.isExempt(account, question.position()) : OF_NO_WEIGHT;
            if (isExempt.orElse(false)) {
                return QuietLegs.Found.NEVER_CALM;
            }
            var selector = isExempt.isEmpty()
                    ? null
                    : lists.selector(account, question.forgottenThrough(), question.position());
            if (selector == null) {
                return null;
            }
            agenda.chargeQuestion();
            return question.by(amended.apply(selector));
        }
    }
}
