package ringwatch.pipeline.check.mule.filter;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Reads the neighbours that coming flags and links would give to mules into a graph, without holding any of its levels back. No check
 * needs them yet. The reads beyond the neighbours are only queued. Used under the lock.
 *
 * <p>A name is read only when it first enters. So if anything else comes to a name that entered here, such as the flag or
 * another mule, it relies on these reads. Those that are left of that level and the outer ones are then <em>handed over</em> to
 * the stages that checks wait for.
 */
final class Preparation implements Stages {
    private static final int LEVELS = Level.LINKED.ordinal();

    private final Stages needed;
    private final LevelReads[] own = new LevelReads[LEVELS];
    private final LongSet[] enteredKeys = new LongSet[LEVELS];

    /** It has handed over the levels from this one on. */
    private int ownLevels = LEVELS;

    Preparation(Stages needed, Function<Stages, LevelReads> newStage) {
        this.needed = needed;
        Arrays.setAll(own, _ -> newStage.apply(this));
        Arrays.setAll(enteredKeys, _ -> new LongOpenHashSet());
    }

    @Override
    public LevelReads at(Level level) {
        return level.ordinal() < ownLevels ? own[level.ordinal()] : needed.at(level);
    }

    /** A name has come to a level, whether or not it was there before. */
    void onReached(Stages via, Level level, long key) {
        if (level.ordinal() >= ownLevels) {
            return;
        } else if (equals(via)) {
            enteredKeys[level.ordinal()].add(key);
        } else if (enteredKeys[level.ordinal()].contains(key)) {
            handOverFrom(level);
        }
    }

    void handOverFrom(Level level) {
        while (ownLevels > level.ordinal()) {
            ownLevels--;
            own[ownLevels].handOverTo(needed.at(Level.of(ownLevels)));
            enteredKeys[ownLevels] = LongSet.of();
        }
    }

    void advance(int logEnd) {
        levelsToRead().forEach(level -> own[level].advance(0, logEnd, true, false));
    }

    boolean isReading() {
        return levelsToRead().anyMatch(level -> !own[level].isIdle());
    }

    /** No entry of the level below this address still needs its reads from here. */
    int doneBelow(int level) {
        return level < ownLevels ? own[level].doneBelow : Integer.MAX_VALUE;
    }

    private IntStream levelsToRead() {
        return IntStream.range(0, Math.min(ownLevels, Level.NEIGHBOUR.ordinal()));
    }
}
