package ringwatch.serve.backtest;

import java.util.Currency;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Name;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Transfer;
import ringwatch.serve.query.Read;

/** A node's part in a backtest: one bounded step at a time, of which it remembers nothing. Any thread may call. */
public interface Backtests {
    int MAX_POSITIONS = 1_000;

    /**
     * What the checks found under one set of rules.
     *
     * @param finished false if a search was given up, and then further reasons may hold
     * @param busy those of the payer and the payee that are busy in the transfer's period, at amount zero
     * @param busyAtAmount those that are at the transfer's amount
     */
    record Outcome(boolean finished, List<Evidence> findings, List<Name> busy, List<Name> busyAtAmount) {}

    record Judged(Transfer transfer, long position, Outcome inForce, Outcome tried) {}

    /**
     * What came of one step.
     *
     * @param judged in the order of their positions
     * @param left the positions of transfers for which the step had no time
     */
    record Result(Rules inForce, Rules tried, List<Judged> judged, List<Long> left) {}

    /**
     * Judges the transfers at these positions, under the rules in force and under those that the change would make. It
     * passes over a position without a transfer, and is {@link Read.Missing} if one is not announced yet.
     *
     * @param positions rising, and from one to {@link #MAX_POSITIONS} of them
     */
    CompletableFuture<Read<Result>> step(long[] positions, Event.RulesChanged change, Currency currency);
}
