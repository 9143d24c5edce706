package ringwatch.tools.backtest;

/** The two sets of rules that a backtest compares. */
enum Side {
    IN_FORCE("in_force"),
    TRIED("tried");

    /** Its name in JSON. */
    final String field;

    Side(String field) {
        this.field = field;
    }
}
