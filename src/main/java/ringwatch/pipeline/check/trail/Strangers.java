package ringwatch.pipeline.check.trail;

import java.util.HashMap;
import java.util.Map;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Subject;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.pipeline.check.Agenda;
import ringwatch.store.reference.Names;
import ringwatch.store.reference.ReferenceData;

/**
 * The accounts that are not trusted, of which a strong ring needs one. That is nearly always the judged transfer's payer, which is asked about
 * only once a ring is found. If it is trusted, a walk must learn of each account that it reaches.
 */
sealed interface Strangers {
    @WireId(593)
    record TrustedWith(long key, long position) implements Question<Names> {}

    static void serve(Answers answers, ReferenceData reference) {
        answers.serve(TrustedWith.class, Names.class, (_, ask) -> reference.trustedAccounts(ask.key, ask.position));
    }

    /** Its question joins the next round. */
    static void ifPayerIsTrusted(Keys keys, Subject subject, Agenda agenda, Runnable then) {
        if (subject.policy().mayHaveTrustedAccounts()) {
            var payer = subject.transfer().payer();
            agenda.ask(keys.shard(payer), new TrustedWith(keys.key(payer), subject.position()), trusted -> {
                if (trusted.names().contains(payer)) {
                    then.run();
                }
            });
        }
    }

    /** Puts a move on the agenda, once it is known whether the account is one. */
    void whenKnown(long account, Agenda agenda, Runnable move);

    /** Each account of the trail must be known. */
    boolean areOn(Trail trail);

    default boolean areIn(Join ring) {
        return areOn(ring.forward()) || areOn(ring.backward());
    }

    /** For as long as the payer is taken for one. */
    record Everywhere() implements Strangers {
        @Override
        public void whenKnown(long account, Agenda agenda, Runnable move) {
            agenda.add(move);
        }

        @Override
        public boolean areOn(Trail trail) {
            return true;
        }
    }

    /** A key is a stranger's only if no trusted account has it. */
    final class Asked implements Strangers {
        private final Keys keys;
        private final long position;
        private final Map<Long, Boolean> byKey = new HashMap<>();

        Asked(Keys keys, long position) {
            this.keys = keys;
            this.position = position;
        }

        @Override
        public void whenKnown(long account, Agenda agenda, Runnable move) {
            agenda.add(() -> {
                if (byKey.containsKey(account)) {
                    move.run();
                } else {
                    agenda.ask(keys.shard(account), new TrustedWith(account, position), trusted -> {
                        byKey.put(account, trusted.names().isEmpty());
                        agenda.add(move);
                    });
                }
            });
        }

        @Override
        public boolean areOn(Trail trail) {
            return byKey.getOrDefault(trail.account, false) || (trail.parent != null && areOn(trail.parent));
        }
    }
}
