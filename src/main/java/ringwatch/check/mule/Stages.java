package ringwatch.check.mule;

import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.cluster.Question;
import ringwatch.cluster.Reads;
import ringwatch.graph.reference.Span;
import ringwatch.model.Name;

/**
 * Runs a filter's background reads, and knows through which position each of its stages is complete.
 *
 * <p>A stage works in passes. A pass takes all reads that are queued, and goes on until those that their answers add to
 * the same stage are done too. Then the stage is complete as far as the one before it was when the pass began. Reads
 * lead only to the same stage or a later one, so long work on a hub holds up nothing earlier.
 */
final class Stages {
    /** How far out from the mules a read lies. */
    enum Stage {
        /** The mules, their customers and those customers' identifiers. */
        MULES,
        /** The accounts one step from a mule. */
        NEIGHBOURS,
        /** The customers and identifiers of those accounts, and the other holders of the identifiers. */
        LINKS,
        /** The accounts of all those customers. They are most of the reading, and only spare a check one question. */
        ACCOUNTS;

        /** The stage that finds the accounts that meet a goal. */
        static Stage toKnow(Goal goal) {
            return goal == Goal.NEAR ? NEIGHBOURS : MULES;
        }
    }

    /** What a read is about. It is read once in a filter's life: from then on, events keep it current. */
    record Topic(Class<?> question, Survey.Purpose purpose, Name name) {}

    /** A question, over the span that the filter needs when it is sent. {@code then} runs under the lock. */
    record Read<A>(@Nullable Topic topic, int shard, Function<Span, Question<A>> question, Consumer<A> then) {}

    /** An ordinary mule takes a stage fewer waves than this. */
    private static final int SHORT_WAVES = 4;

    private final Object lock;
    private final long floor;
    private final int waveReads;
    private final List<Worker> workers =
            Stream.of(Stage.values()).map(_ -> new Worker()).toList();
    private Consumer<Consumer<Reads>> background = _ -> {};
    private long announced = -1;
    private boolean stopped;

    Stages(Object lock, long floor, int waveReads) {
        this.lock = lock;
        this.floor = floor;
        this.waveReads = waveReads;
    }

    void add(Stage stage, Read<?> read) {
        workers.get(stage.ordinal()).add(read);
    }

    /** All that the events through this position call for has been added. */
    void onAnnounced(long through, Consumer<Consumer<Reads>> background) {
        this.announced = through;
        this.background = background;
        startPasses();
    }

    long announced() {
        return announced;
    }

    boolean covers(Stage stage, long position) {
        return position <= workers.get(stage.ordinal()).covered;
    }

    /** Whether the stage's pass has met a hub or a bulk of flags, so that waiting for it would take long. */
    boolean isLagging(Stage stage) {
        return workers.get(stage.ordinal()).waves > SHORT_WAVES;
    }

    long topicsRead() {
        return workers.stream().mapToLong(worker -> worker.started.size()).sum();
    }

    void stop() {
        stopped = true;
    }

    private void startPasses() {
        long before = announced;
        for (var worker : workers) {
            worker.startPass(before);
            before = worker.covered;
        }
    }

    /** The reads of one stage. */
    private final class Worker {
        private final Set<Topic> started = new ObjectOpenHashSet<>();
        private final Set<Topic> queuedTopics = new HashSet<>();
        private Queue<Read<?>> queued = new ArrayDeque<>();
        private Queue<Read<?>> pass = new ArrayDeque<>();
        private long covered = -1;
        private long target;
        private int waves;
        private int unanswered;
        private boolean applying;

        void add(Read<?> read) {
            var topic = read.topic();
            if (applying) {
                pass.add(read);
            } else if (topic == null || (!started.contains(topic) && queuedTopics.add(topic))) {
                queued.add(read);
            }
        }

        void startPass(long completeBefore) {
            if (unanswered > 0) {
                return;
            }
            target = completeBefore;
            if (!queued.isEmpty()) {
                pass = queued;
                queued = new ArrayDeque<>();
                queuedTopics.clear();
            }
            sendWaveOrFinish();
        }

        /** Reads as of the newest notice, so that each event is either in the answer or still to come. */
        private void sendWaveOrFinish() {
            var wave = takeWave();
            if (wave.isEmpty()) {
                finish();
                return;
            }
            waves++;
            unanswered = wave.size();
            var span = new Span(floor, announced);
            background.accept(reads -> wave.forEach(read -> send(reads, read, span)));
        }

        private void finish() {
            covered = target;
            waves = 0;
        }

        private List<Read<?>> takeWave() {
            var wave = new ArrayList<Read<?>>();
            while (wave.size() < waveReads && !pass.isEmpty()) {
                var read = pass.remove();
                if (read.topic() == null || started.add(read.topic())) {
                    wave.add(read);
                }
            }
            return wave;
        }

        private <A> void send(Reads reads, Read<A> read, Span span) {
            reads.ask(read.shard(), read.question().apply(span), answer -> {
                synchronized (lock) {
                    if (!stopped) {
                        applying = true;
                        read.then().accept(answer);
                        applying = false;
                        onAnswered();
                    }
                }
            });
        }

        private void onAnswered() {
            if (--unanswered == 0) {
                sendWaveOrFinish();
                startPasses();
            }
        }
    }
}
