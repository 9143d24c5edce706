package ringwatch.tools.audit;

/** What the cluster's log has counted so far. */
public record Totals(long liveTransfers, long decisions, long alerts, long owedChecks) {
    /** Whether every saved transfer has its row and all its alerts. */
    public boolean settled() {
        return decisions == liveTransfers && owedChecks == 0;
    }
}
