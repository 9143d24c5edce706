package ringwatch.pipeline.check.party;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Subject;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.Check;
import ringwatch.pipeline.check.mule.filter.Filters;
import ringwatch.store.Facts;
import ringwatch.store.reference.ReferenceData;
import ringwatch.store.reference.Span;

/** The reason {@code from_mule}. Its evidence is the one step from the payee to the mule, or none if they are one account. */
public final class FromMuleCheck implements Check {
    @WireId(570)
    record IsMule(Name account, long position) implements Question<Boolean> {}

    private final Keys keys;
    private final ReferenceData reference;
    private final Filters filters;

    public FromMuleCheck(Keys keys, Facts facts, Filters filters) {
        this.keys = keys;
        this.reference = new ReferenceData(keys, facts);
        this.filters = filters;
    }

    @Override
    public void serve(Answers answers) {
        answers.serve(
                IsMule.class,
                Boolean.class,
                (_, ask) -> reference
                        .account(ask.account, Span.at(ask.position))
                        .mule()
                        .set());
    }

    @Override
    public void judge(Subject subject, Reads reads, Consumer<Optional<Evidence>> done) {
        var payer = subject.transfer().payer();
        long position = subject.position();
        if (!subject.policy()
                .rules()
                .checks(Reason.FROM_MULE, subject.transfer().id())) {
            done.accept(Optional.empty());
        } else if (filters.hasFlags(position)) {
            done.accept(findingIf(filters.table().isMule(payer, position), subject));
        } else {
            reads.ask(
                    keys.shard(payer), new IsMule(payer, position), isMule -> done.accept(findingIf(isMule, subject)));
        }
    }

    private static Optional<Evidence> findingIf(boolean isMule, Subject subject) {
        if (!isMule) {
            return Optional.empty();
        }
        var paid = subject.transfer();
        var evidence = paid.isLeg()
                ? new Evidence(
                        Reason.FROM_MULE,
                        List.of(paid.id()),
                        List.of(paid.payee(), paid.payer()),
                        List.of(),
                        subject.position())
                : new Evidence(Reason.FROM_MULE, List.of(), List.of(paid.payer()), List.of(), 0);
        return Optional.of(subject.floored(evidence));
    }
}
