package ringwatch.pipeline.sink;

import java.util.Optional;
import java.util.function.Consumer;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Retention;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.reads.Job;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Router;

/** Finds the first transfer with an id, and its row if the ledger has given it one. Owned by the front loop. */
public final class TransferLookup {
    private final Keys keys;
    private final Ledger ledger;
    private final Router router;

    /** The router is the front loop's. */
    public TransferLookup(Keys keys, Ledger ledger, Router router) {
        this.keys = keys;
        this.ledger = ledger;
        this.router = router;
    }

    public boolean canForget() {
        return ledger.aging().retention().recordsMicros() != Retention.FOREVER
                || ledger.policy().cutoff().records() > 0;
    }

    /** Answers as of the ledger now or later, unless {@code job} is called off. */
    public void find(Name id, Question.Lane lane, Job job, Consumer<Optional<StoredTransfer>> then) {
        var question = new RowSink.Find(id, ledger.lastPosition(), lane);
        router.reads(job.asOf(ledger.index())).ask(keys.shard(id), question, finding -> {
            var stored = finding.stored();
            if (stored == null || stored.row() != null || stored.payment() instanceof Event.History) {
                then.accept(Optional.ofNullable(stored));
            } else if (ledger.owed().contains(stored.position())) {
                // A timeout reaches the shard only after the notice, and until then only the ledger has its row.
                var row = ledger.owed().timeoutRow(stored.position()).orElse(null);
                then.accept(Optional.of(new StoredTransfer(stored.position(), stored.payment(), row)));
            } else {
                find(id, lane, job, then); // It was decided while the answer was on its way.
            }
        });
    }
}
