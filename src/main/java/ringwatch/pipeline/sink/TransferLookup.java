package ringwatch.pipeline.sink;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import ringwatch.base.model.Event;
import ringwatch.base.model.Fingerprint;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.NameHolder;
import ringwatch.base.model.Retention;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.reads.Job;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Router;

/** Finds the first transfer with an id, and its row if the ledger has given it one, and what else identifies a transfer. Owned by the front loop. */
public final class TransferLookup {
    /** Says whether a payee, as things stand now, may be paid only after a check of the payment itself. */
    public interface Payees {
        void isInDoubt(Transfer transfer, Job job, Consumer<Boolean> then);
    }

    private final Payees payees;
    private final Keys keys;
    private final Ledger ledger;
    private final Router router;

    /** The router is the front loop's. */
    public TransferLookup(Keys keys, Ledger ledger, Router router, Payees payees) {
        this.payees = payees;
        this.keys = keys;
        this.ledger = ledger;
        this.router = router;
    }

    public long nowNanos() {
        return router.loop().nowNanos();
    }

    public boolean canForget() {
        return ledger.aging().retention().recordsMicros() != Retention.FOREVER
                || ledger.policy().cutoff().records() > 0;
    }

    /** Whether it may have come with more that identifies it than an earlier release kept. */
    public boolean predatesFingerprints(StoredTransfer first) {
        return predates(3, first) || first.payment().transfer().print().kind() == Fingerprint.Kind.KEY_ALONE;
    }

    public boolean predates(int format, StoredTransfer first) {
        return first.position() <= ledger.savedBefore(format);
    }

    /** That of the account which has the name, as of the ledger now. */
    public void numbering(Name account, Job job, Consumer<NameHolder> then) {
        ask(account, new AccountQuestions.NumberingOf(account, ledger.lastPosition(), Question.Lane.QUICK), job, then);
    }

    public Payees payees() {
        return payees;
    }

    private <A> void ask(Name name, Question<A> question, Job job, Consumer<A> then) {
        router.reads(job.asOf(ledger.index())).ask(keys.shard(name), question, then);
    }

    /** Answers as of the ledger now or later, unless {@code job} is called off. */
    public void find(Name id, Question.Lane lane, Job job, Consumer<Optional<StoredTransfer>> then) {
        find(id, false, lane, job, then);
    }

    /** As {@link #find}. If the id is a UUID in capitals that no transfer has, it gives the oldest that has it in mixed case. */
    public void findOrInMixedCase(Name id, Job job, Consumer<Optional<StoredTransfer>> then) {
        find(id, true, Question.Lane.QUICK, job, then);
    }

    private void findFirstOf(List<Name> ids, Question.Lane lane, Job job, Consumer<Optional<StoredTransfer>> then) {
        find(ids.getFirst(), lane, job, found -> {
            if (found.isPresent() || ids.size() == 1) {
                then.accept(found);
            } else {
                findFirstOf(ids.subList(1, ids.size()), lane, job, then);
            }
        });
    }

    private void find(Name id, boolean orMixed, Question.Lane lane, Job job, Consumer<Optional<StoredTransfer>> then) {
        var question = new RowSink.Find(id, ledger.lastPosition(), lane, orMixed);
        ask(id, question, job, finding -> {
            var stored = finding.stored();
            if (stored == null && !finding.mixedIds().isEmpty()) {
                findFirstOf(finding.mixedIds(), lane, job, then);
            } else if (stored == null || stored.row() != null || stored.payment() instanceof Event.History) {
                then.accept(Optional.ofNullable(stored));
            } else if (ledger.owed().contains(stored.position())) {
                // A timeout reaches the shard only after the notice, and until then only the ledger has its row.
                var row = ledger.owed().rowOf(stored.position()).orElse(null);
                then.accept(Optional.of(new StoredTransfer(stored.position(), stored.payment(), row)));
            } else {
                find(id, orMixed, lane, job, then); // It was decided while the answer was on its way.
            }
        });
    }
}
