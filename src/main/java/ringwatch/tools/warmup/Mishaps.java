package ringwatch.tools.warmup;

import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import ringwatch.base.loop.Nanos;

/**
 * The bad seconds of a rehearsal. Java's optimising compiler leaves out each branch that it has never seen taken, and throws the whole
 * method away when one is. Without these, a cluster's first burst of timeouts would do that to the hottest code of all its nodes at once.
 * They come from outside, as real ones do, so they need no knowledge of the paths that they take. See journal/rehearsing-the-bad-second.md.
 */
record Mishaps(Stage stage, Traffic traffic, BooleanSupplier goesOn) {
    /** Past the deadline. */
    static final long SHORT_NANOS = Nanos.millis(200);

    /** Past the patience with a silent node or log. */
    static final long LONG_NANOS = Nanos.millis(1700);

    private static final long AFTERMATH_NANOS = Nanos.millis(80);
    private static final long ROUND_NANOS = Nanos.millis(10);
    private static final int ENOUGH_REFUSALS = 300;
    private static final int MOST_FLOOD_ROUNDS = 300;

    /** Each lasts so long, while transfers come at their own pace. The lead ends up with the other node. */
    void playAll(long nanos) {
        long refusedBefore = traffic.tally().refusals();
        stage.stall(0, "check", nanos);
        rush(nanos + AFTERMATH_NANOS);

        stage.stall(1, "check", nanos);
        stage.stall(1, "front", nanos / 2);
        rush(nanos + AFTERMATH_NANOS);

        stage.log.halt();
        rush(nanos);
        stage.log.elect();
        rush(AFTERMATH_NANOS);

        // One is back first, so that it is asked while the other is behind.
        IntStream.range(0, Stage.NODES).forEach(node -> stage.stall(node, "write", nanos + node * AFTERMATH_NANOS));
        rush(nanos + 2 * AFTERMATH_NANOS);

        floodUntil(refusedBefore + ENOUGH_REFUSALS);
    }

    /** Short stalls may be sat out with no refusal. */
    private void floodUntil(long refusals) {
        for (int i = 0; i < MOST_FLOOD_ROUNDS && traffic.tally().refusals() < refusals && goesOn.getAsBoolean(); i++) {
            stage.stall(0, "check", ROUND_NANOS);
            traffic.rushRound();
            LockSupport.parkNanos(ROUND_NANOS / 2);
        }
    }

    private void rush(long nanos) {
        for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < nanos && goesOn.getAsBoolean(); ) {
            traffic.rushRound();
            LockSupport.parkNanos(ROUND_NANOS);
        }
    }
}
