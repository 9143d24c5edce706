package ringwatch.serve.backup;

import ringwatch.cluster.ledger.LedgerState;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.Transfers;

/** How far a ledger had come. The stores only grow, so leaving out all beyond it gives them as they were then. */
public record Horizon(long lastPosition, long announcedThrough, long rows, long alerts) {
    public static Horizon of(LedgerState ledger) {
        var counts = ledger.decisions();
        return new Horizon(ledger.lastPosition(), ledger.announcedThrough(), counts.rows(), counts.alerts());
    }

    /**
     * Whether the log had made this fact by then. A restored cluster gives the later positions and numbers to other
     * events, so a newer fact would be a lie in it. There is no default: a new table must say what dates its facts.
     */
    boolean includes(FactStore.Fact fact) {
        return switch (fact.table()) {
            case IDS -> Transfers.positionIn(fact) <= lastPosition;
            case TRANSFERS,
                    ACTIONS,
                    OPENED_ALERTS,
                    RULES,
                    COUNTRIES,
                    NUMBERINGS,
                    STRAY_IDS,
                    ALIASES,
                    CHANGES,
                    OUTCOMES,
                    OUTCOME_FEED -> FactKey.number(fact.key()) <= lastPosition;
            case SELF_PAYERS -> FactKey.number(fact.key()) <= announcedThrough;
            case ROWS -> FactKey.number(fact.value()) <= rows;
            case ROW_FEED, TIMEOUTS -> FactKey.number(fact.key()) <= rows;
            case ALERTS, CASE_ALERTS, CASE_FEED, CITATIONS, TRANSFER_ALERTS, WEAK_ALERTS, TRANSFER_WEAK_ALERTS ->
                FactKey.number(fact.key()) <= alerts;
            case WORKLISTS -> Indexes.wasListedBy(fact.key(), lastPosition, rows, alerts);
            case REFERENCE -> ~FactKey.number(fact.key()) <= lastPosition;
        };
    }
}
