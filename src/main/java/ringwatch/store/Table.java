package ringwatch.store;

import ringwatch.base.model.Since;
import ringwatch.store.legacy.StrayIds;

/** The kinds of fact. Their order is part of the stored format: add at the end. */
public enum Table {
    /** Keys alone, which {@link Ids} lays out, for the first transfer with each id. It is scanned whole or by one stem. */
    IDS,
    /** A position, to its transfer. */
    TRANSFERS,
    /** A position, to its decision row. */
    ROWS,
    /** A number in the feed of decisions, to its row. */
    ROW_FEED,
    /** A number in the feed of alerts, to its strong alert. On the case's shard. */
    ALERTS,
    /** A case and an alert's number, to the alert's id. */
    CASE_ALERTS,
    /** The number of an alert that may be its case's first, to the case. */
    CASE_FEED,
    /** Versions of reference data: accounts, customers, identifiers and flags. */
    REFERENCE,
    /** A case, transfer or account and a position, to an analyst's action on it. */
    ACTIONS,
    /** Lists for analysts: alerts by value, cases by their last action, and releases and rejections. */
    WORKLISTS,
    /** A transfer's position and the number of one of its strong alerts, to that alert's kind and case. */
    TRANSFER_ALERTS,
    /** The number of a timeout in the feed of decisions, to its position. */
    TIMEOUTS,
    /** A position, to its change of the high-risk countries. */
    COUNTRIES,
    /** An account and the position of a transfer from it to itself, which makes no edge. */
    SELF_PAYERS,
    /** Keys alone, which {@link StrayIds} lays out: a digest of an id without its prefix, and its transfer's position. */
    STRAY_IDS,
    /** A number in the feed of alerts, to its weak alert. On the shard of the transfer's id. */
    @Since(4)
    WEAK_ALERTS,
    /** Keys alone: a transfer's position and the number of one of its weak alerts. */
    @Since(4)
    TRANSFER_WEAK_ALERTS,
    /** A transfer's id, a case, and the number of an alert there that cites it, to that alert's positions. On the case's shard. */
    @Since(4)
    CITATIONS,
    /** A weak alert's number and the position at which an analyst opened a case from it, to the alert. On the case's shard. */
    @Since(4)
    OPENED_ALERTS,
    /** A version of the rules, to those rules. */
    @Since(4)
    RULES,
    /** An account and a position, to a claim on its name. */
    @Since(4)
    NUMBERINGS,
    /** A digest of an alias and a position, to the id that was saved there. */
    @Since(4)
    ALIASES,
    /** A position, to the change that was saved there and who made it. The position gives the shard. */
    @Since(4)
    CHANGES,
    /** A transfer's position and a later one, to an outcome of that transfer. */
    @Since(4)
    OUTCOMES,
    /** A position, to the outcome that was saved there. On the shard of its transfer's id. */
    @Since(4)
    OUTCOME_FEED
}
