package ringwatch.pipeline.check.mule.search;

import ringwatch.base.model.Name;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Question;
import ringwatch.store.reference.ReferenceData;
import ringwatch.store.reference.Span;

/** What a path takes for granted, as a question to the shard that can confirm it. */
sealed interface Claim extends Question<Boolean> {
    /** The name whose shard knows. */
    Name subject();

    /** The same at no position. */
    Claim timeless();

    @WireId(511)
    record Owned(Name subject, Name customer, long position) implements Claim {
        @Override
        public Claim timeless() {
            return new Owned(subject, customer, 0);
        }

        boolean holdsIn(ReferenceData reference) {
            return customer.equals(reference.account(subject, Span.at(position)).customer());
        }
    }

    /** The customer holds the identifier, which is not exempt. */
    @WireId(512)
    record Held(Name subject, Name customer, long position) implements Claim {
        @Override
        public Claim timeless() {
            return new Held(subject, customer, 0);
        }

        boolean holdsIn(ReferenceData reference) {
            return reference.isHeldBy(subject, customer, position)
                    && !reference.exemption(subject, position).set();
        }
    }

    @WireId(513)
    record NotExempt(Name subject, long position) implements Claim {
        @Override
        public Claim timeless() {
            return new NotExempt(subject, 0);
        }

        boolean holdsIn(ReferenceData reference) {
            return !reference.isExempt(subject, position);
        }
    }
}
