package ringwatch.check.mule;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.IntConsumer;
import ringwatch.check.mule.Survey.Read;

/**
 * The reads of one stage, for the filter at large or for one crowd.
 *
 * <p>It works in passes. A pass takes all notes that are queued, and goes on until those that their answers add are done
 * too. Then the stage is complete as far as the one before it was when the pass began.
 */
final class Worker {
    /** An ordinary mule takes a stage fewer waves than this. */
    private static final int SHORT_WAVES = 4;

    final Stage stage;

    /** That of its crowd, or 0. */
    final int circle;

    int unanswered;

    /** Addresses, rising. */
    private IntArrayList queued = new IntArrayList();

    /** Queued notes that the pass has turned out to need. */
    private final IntOpenHashSet broughtForward = new IntOpenHashSet();

    private IntArrayList pass = new IntArrayList();
    private int taken;
    private final Queue<Read<?>> ready = new ArrayDeque<>();
    private long covered = -1;
    private long target;
    private int doneBelow;
    private int tapeEnd;
    private int waves;

    Worker(Stage stage, int circle, int doneBelow) {
        this.stage = stage;
        this.circle = circle;
        this.doneBelow = doneBelow;
    }

    long covered() {
        return covered;
    }

    /** No note below this address needs its reads any more. */
    int doneBelow() {
        return doneBelow;
    }

    /** Whether the pass has met a crowd or a bulk of flags, so that waiting for it would take long. */
    boolean isLagging() {
        return waves > SHORT_WAVES;
    }

    void queue(int address) {
        if (address >= doneBelow) {
            queued.add(address);
        }
    }

    void addToPass(int address) {
        pass.add(address);
    }

    void addToPass(Read<?> read) {
        ready.add(read);
    }

    void bringForward(int address) {
        if (IntArrays.binarySearch(queued.elements(), 0, queued.size(), address) >= 0 && broughtForward.add(address)) {
            pass.add(address);
        }
    }

    void startPass(long completeBefore, int tapeEnd) {
        this.target = completeBefore;
        this.tapeEnd = tapeEnd;
        if (!queued.isEmpty()) {
            pass = queued;
            taken = 0;
            queued = new IntArrayList();
            pass.removeIf(broughtForward::contains);
            broughtForward.clear();
        }
    }

    /** The next reads, or none if that ends the pass. {@code plan} adds a note's reads to the pass. */
    List<Read<?>> takeWave(int most, IntConsumer plan) {
        var wave = new ArrayList<Read<?>>();
        while (wave.size() < most && (!ready.isEmpty() || taken < pass.size())) {
            if (ready.isEmpty()) {
                plan.accept(pass.getInt(taken++));
            } else {
                wave.add(ready.remove());
            }
        }
        unanswered = wave.size();
        waves++;
        if (wave.isEmpty()) {
            covered = Math.max(covered, target);
            doneBelow = tapeEnd;
            waves = 0;
        }
        return wave;
    }
}
