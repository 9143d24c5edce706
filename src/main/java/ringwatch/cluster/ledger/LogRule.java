package ringwatch.cluster.ledger;

/**
 * Each way in which a format applies the log differently from those before it. Logs and archives of every format are still replayed,
 * so what the ledger does without a rule must never change.
 */
enum LogRule {
    /** History is dated by its own times. */
    DATES_HISTORY(4),
    /** Payments that are dated ahead of their saving are noted. */
    NOTES_DATED_AHEAD(5),
    /** The limit that the retention of records puts on edges counts from their saving, and not from the history's own times. */
    RECORDS_AGE_FROM_SAVING(5),
    /** A cutoff says which transfers its alerts are about, and a file where its rows end. */
    NOTES_WHAT_IS_FORGOTTEN(5),
    /** All nodes know the same recent alerts. Before, each knew those since its own start. */
    SHARES_RECENT_ALERTS(5),
    /** A UUID in another letter case than a recent one is that id. */
    JOINS_SPELLINGS(5),
    /** Changes of data and banks' tokens can wait for a second name too. */
    GUARDS_DATA(5),
    /** A request ends with the sign-in, provider or token that it rests on. */
    ENDS_ORPHANED_REQUESTS(5),
    /** A request that comes again takes no further room, and one that is asked anew waits anew. */
    KNOWS_REPEATED_REQUESTS(5),
    /** The end of a session that another displaces is saved. */
    SIGNS_DISPLACED_OUT(5),
    /** Each archive is heard, forgotten and given a backup by itself. */
    ARCHIVES_STAND_ALONE(5),
    /** An outcome ends the requests to release its transfer. */
    OUTCOMES_END_REQUESTS(6),
    /** A request counts as a change of its transfer or account, so what was read before it no longer holds. */
    REQUESTS_WRITE_THEIR_SUBJECT(6),
    /** No sign-in gets a name that the cluster acts under, even if its person had it before. */
    RESERVES_OWN_NAMES(6),
    /** Requests that wait or have ended are bounded in bytes, as well as by their count. */
    BOUNDS_REQUESTS_IN_BYTES(7),
    /** A file's dialect is charged once for all that share it, and the oldest files make room for new ones. */
    FORGETS_OLDEST_FILES(7),
    /** What is said of a transfer or an account counts as a change of all cases that have it, as does a flag that protects, and a report as one of its payee. */
    REMARKS_ARE_WRITTEN(7),
    /** A request for an outcome stores no effect, and ends once that outcome is saved. No outcome of the folder's token waits. */
    OUTCOMES_WAIT_AS_ASKED(7),
    /** A verdict after which reports stop no payments waits for a second name. */
    GUARDS_REPORTS(7),
    /** A bank's token that expires leaves a note of its bank. */
    NOTES_FORMER_BANKS(7),
    /** There are only so many tokens, and only so many mules that banks have flagged. */
    BOUNDS_TOKENS_AND_MULES(7),
    /** Transfers are given up if a retention has forgotten something that was saved while they were under way. */
    GIVES_UP_STALE_TRANSFERS(7);

    private final int since;

    LogRule(int since) {
        this.since = since;
    }

    boolean holdsIn(int format) {
        return format >= since;
    }

    boolean beginsBetween(int before, int now) {
        return !holdsIn(before) && holdsIn(now);
    }
}
