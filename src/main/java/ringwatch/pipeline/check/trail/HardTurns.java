package ringwatch.pipeline.check.trail;

import java.util.function.Consumer;
import ringwatch.base.model.Subject;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.Turns;

/** Gives a search of another kind its turns among its sender's {@link HardSearches}, so that it counts as one of them. */
final class HardTurns implements Turns {
    private final HardSearches hard;
    private final Reader reader;
    private final HardSearch claim;
    private Consumer<Reads> firstStepOfLease = _ -> {};
    private long workInLease;

    HardTurns(HardSearches hard, Subject subject, Reader reader) {
        this.hard = hard;
        this.reader = reader;
        this.claim = hard.open(subject.sender(), reader, null, this::beginLease, () -> {});
    }

    @Override
    public void next(long work, Consumer<Reads> step, Consumer<Reads> afterWaiting) {
        firstStepOfLease = afterWaiting;
        workInLease += work;
        if (!claim.isHard()) {
            hard.makeHard(claim);
        } else if (hard.mayGoOn(claim, workInLease, () -> 0)) {
            hard.inTurn(claim, () -> step.accept(reader.reads()));
        }
    }

    @Override
    public void close() {
        hard.close(claim);
    }

    private void beginLease() {
        workInLease = 0;
        firstStepOfLease.accept(reader.reads());
    }
}
