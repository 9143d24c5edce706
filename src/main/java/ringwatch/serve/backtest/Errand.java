package ringwatch.serve.backtest;

import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Question;

/**
 * A check's question in a wrapper that takes it to the background loop, and there to the workbench instead of the live checks.
 *
 * @param position the workbench that answers must reach this far
 * @param notice one that does, should the node need a new workbench
 * @param kind the {@link WireId} of the question's class
 */
@WireId(802)
record Errand(long position, Notice notice, int kind, byte[] question, long delayNanos)
        implements Question.Background<Errand.Done> {
    record Done(byte[] answer) {}
}
