package ringwatch.check.mule;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.check.mule.Survey.Read;
import ringwatch.cluster.Reads;
import ringwatch.graph.reference.Span;

/**
 * Runs a filter's background reads, and knows through which position each stage is complete.
 *
 * <p>Reads lead only to the same stage or a later one, so long work holds up nothing earlier. Each crowd has its own
 * workers for {@link Stage#NEIGHBOURS} and {@link Stage#LINKS}, which hold up nothing while it is not live.
 */
final class Stages implements Contents.Listener {
    /** The filter whose reads these are. */
    interface Owner {
        /** Gives {@link #add} the stage's reads for the note at an address. */
        void plan(Stage stage, int address);

        int tapeEnd();

        /** Whether checks may need the crowd. */
        boolean isAwaited(int crowd, long position);

        /** Whether another filter serves the checks meanwhile. */
        boolean isStandingBy();
    }

    /** The reads that no check waits for share a wave this many times smaller. */
    private static final int LEISURE_DIVISOR = 4;

    /** Each worker gets this much, however busy the others are. */
    private static final int LEAST_WAVE = 4;

    private static final int STAGES = Stage.values().length;

    private final Object lock;
    private final Owner owner;
    private final long floor;
    private final int waveReads;
    private final int[] doneAtStart;

    /** One for each stage, and then two for each crowd. */
    private final List<Worker> workers = new ArrayList<>();

    private Consumer<Consumer<Reads>> background = _ -> {};
    private @Nullable Worker acting;
    private long announced = -1;
    private int unanswered;
    private boolean stopped;

    /** {@code doneAtStart} is what {@link #doneBelow} gave when the filter was stored, or empty. */
    Stages(Object lock, Owner owner, long floor, int waveReads, int[] doneAtStart) {
        this.lock = lock;
        this.owner = owner;
        this.floor = floor;
        this.waveReads = waveReads;
        this.doneAtStart = doneAtStart;
        for (var stage : Stage.values()) {
            addWorker(stage, 0);
        }
    }

    @Override
    public void onEntered(Note.Entered note, int address) {
        if (indexOf(Stage.NEIGHBOURS, note.circle()) == workers.size()) {
            addWorker(Stage.NEIGHBOURS, note.circle());
            addWorker(Stage.LINKS, note.circle());
        }
        for (var stage : note.role().stages) {
            var worker = worker(stage, note.circle());
            if (worker.equals(acting)) {
                worker.addToPass(address);
            } else {
                worker.queue(address);
            }
        }
    }

    @Override
    public void onMetAgain(int address) {
        if (acting != null) {
            acting.bringForward(address);
        }
    }

    /** Only while a note's reads are planned, or an answer is used. The read joins the same pass. */
    void add(Read<?> read) {
        Objects.requireNonNull(acting).addToPass(read);
    }

    /** All that the events through this position call for has been added. */
    void onAnnounced(long through, Consumer<Consumer<Reads>> background) {
        this.announced = through;
        this.background = background;
        startPasses();
    }

    /** For notes that neither an event nor an answer has brought. */
    void wake() {
        if (announced >= 0) {
            startPasses();
        }
    }

    long announced() {
        return announced;
    }

    /** That of a crowd, or with circle 0 that of the filter at large. */
    Worker worker(Stage stage, int circle) {
        return workers.get(indexOf(stage, circle));
    }

    int[] doneBelow() {
        return workers.stream().mapToInt(Worker::doneBelow).toArray();
    }

    void stop() {
        stopped = true;
    }

    private static int indexOf(Stage stage, int circle) {
        return circle == 0
                ? stage.ordinal()
                : STAGES + 2 * (circle - Circle.FIRST_CROWD) + (stage == Stage.LINKS ? 1 : 0);
    }

    private void addWorker(Stage stage, int circle) {
        int index = workers.size();
        workers.add(new Worker(stage, circle, index < doneAtStart.length ? doneAtStart[index] : 0));
    }

    /** The last stage follows the links of all crowds too. */
    private void startPasses() {
        long links = startPass(Stage.LINKS, 0, startPass(Stage.NEIGHBOURS, 0, startPass(Stage.MULES, 0, announced)));
        for (int crowd = Circle.FIRST_CROWD; indexOf(Stage.NEIGHBOURS, crowd) < workers.size(); crowd++) {
            links = Math.min(links, startPass(Stage.LINKS, crowd, startPass(Stage.NEIGHBOURS, crowd, announced)));
        }
        startPass(Stage.ACCOUNTS, 0, links);
    }

    /** Unless one is under way. Returns how far the stage is complete. */
    private long startPass(Stage stage, int circle, long completeBefore) {
        var worker = worker(stage, circle);
        if (worker.unanswered == 0) {
            worker.startPass(completeBefore, owner.tapeEnd());
            sendWave(worker);
        }
        return worker.covered();
    }

    /** Reads as of the newest notice, so that each event is either in the answer or still to come. */
    private void sendWave(Worker worker) {
        acting = worker;
        var wave = worker.takeWave(allowance(worker), address -> owner.plan(worker.stage, address));
        acting = null;
        if (!wave.isEmpty()) {
            unanswered += wave.size();
            var span = new Span(floor, announced);
            background.accept(reads -> wave.forEach(read -> send(reads, worker, read, span)));
        }
    }

    /** A read waits in line behind all that are under way, so those that checks wait for must find the line short. */
    private int allowance(Worker worker) {
        boolean isAwaited = !owner.isStandingBy()
                && worker.stage != Stage.ACCOUNTS
                && (worker.circle == 0 || owner.isAwaited(worker.circle, announced));
        if (isAwaited && worker.circle == 0) {
            return waveReads;
        }
        int shared = isAwaited ? waveReads : waveReads / LEISURE_DIVISOR;
        return Math.max(shared - unanswered, Math.min(LEAST_WAVE, waveReads));
    }

    private <A> void send(Reads reads, Worker worker, Read<A> read, Span span) {
        reads.ask(read.shard(), read.question().apply(span), answer -> {
            synchronized (lock) {
                if (!stopped) {
                    acting = worker;
                    read.then().accept(answer);
                    acting = null;
                    onAnswered(worker);
                }
            }
        });
    }

    private void onAnswered(Worker worker) {
        unanswered--;
        if (--worker.unanswered == 0) {
            sendWave(worker);
            startPasses();
        }
    }
}
