package ringwatch.serve.backtest;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Name;
import ringwatch.base.model.Rules;
import ringwatch.serve.query.Read;

/** A node's part in a backtest: one bounded step at a time, of which it remembers nothing. Any thread may call. */
public interface Backtests {
    int MAX_POSITIONS = 1_000;

    /**
     * What the checks found under one set of rules.
     *
     * @param finished false if a search was given up, and then further reasons may hold
     */
    record Outcome(boolean finished, List<Evidence> findings) {}

    record Judged(Name id, long position, Outcome inForce, Outcome tried) {}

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
    CompletableFuture<Read<Result>> step(long[] positions, Event.RulesChanged change);
}
