package ringwatch.cluster.reads;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import ringwatch.base.loop.Coalescer;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.wire.Codec;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.reads.Questions.Asks;
import ringwatch.cluster.reads.Questions.Replies;
import ringwatch.cluster.reads.Questions.Slots;

/**
 * Answers questions from this node's copies. A message waits until the writer has seen the asker's notice, so a copy that is
 * behind is slow or says so, but never says "no edges". Every message gets one reply. Owned by one loop.
 */
final class Responder {
    /** A message that has waited this long for the writer or the disk is handed back, so that its asker can turn to another copy. */
    private static final long PARK_NANOS = Nanos.millis(40);

    private record Visit(int from, Asks asks, BooleanSupplier isLastDesk, long sinceNanos) {
        boolean isIn(Question.Lane lane) {
            return asks.label().lane() == lane;
        }
    }

    /** A message that waits for the disk. Its reply comes from the loop that reads, or from this one if a quick one takes too long. */
    private final class Errand {
        final Visit visit;
        final AtomicBoolean isTaken = new AtomicBoolean();
        volatile boolean hasReplied;

        Errand(Visit visit) {
            this.visit = visit;
        }

        void run(Answering answering) {
            if (!isTaken.get()) {
                answering.answerTheRest();
                end(false, answering.answers());
            }
        }

        void handBack() {
            end(true, Slots.NONE);
        }

        private void end(boolean behind, Slots answers) {
            if (!isTaken.getAndSet(true)) {
                reply(visit, behind, answers);
                hasReplied = true;
            }
        }
    }

    private final Loop loop;
    private final Mesh mesh;
    private final Copies copies;
    private final DiskReads disk;
    private final FailureLog failureLog;
    private final LongConsumer onAnswered;
    private final ArrayDeque<Visit> parked = new ArrayDeque<>();
    private final ArrayDeque<Errand> errands = new ArrayDeque<>();
    private final Coalescer resuming;
    private final Coalescer expiring;
    private volatile boolean anyParked;

    Responder(Loop loop, Mesh mesh, Copies copies, DiskReads disk, FailureLog failureLog, LongConsumer onAnswered) {
        this.onAnswered = onAnswered;
        this.failureLog = failureLog;
        this.loop = loop;
        this.mesh = mesh;
        this.copies = copies;
        this.disk = disk;
        this.resuming = new Coalescer(loop, 0, this::resume);
        this.expiring = new Coalescer(loop, PARK_NANOS / 2, this::resume);
        copies.onWritten(() -> {
            if (anyParked) {
                resuming.request();
            }
        });
    }

    /** From any thread. Of several responders that are given one empty message, only the last to reach it replies. */
    void take(int from, Asks asks, BooleanSupplier isLastDesk) {
        var visit = new Visit(from, asks, isLastDesk, loop.nowNanos());
        loop.execute(() -> {
            // A reminder must not overtake what is parked.
            if (asks.questions().size() > 0 && copies.writtenIndex() >= asks.index()) {
                answer(visit);
            } else {
                parked.add(visit);
                anyParked = true;
                resuming.request();
            }
        });
    }

    boolean isOn(Loop other) {
        return loop.equals(other);
    }

    /** For this loop's own router. If the message has to wait for the writer or the disk, its reply comes the usual way. */
    void answerNow(Asks asks, Consumer<Replies> then) {
        if (copies.writtenIndex() >= asks.index()) {
            answerAtOnce(new Visit(mesh.self(), asks, () -> true, loop.nowNanos()))
                    .ifPresent(answers -> then.accept(new Replies(asks.label(), false, 0, answers, 0)));
        } else {
            take(mesh.self(), asks, () -> true);
        }
    }

    private void resume() {
        long written = copies.writtenIndex();
        long now = loop.nowNanos();
        for (var errand : errands) {
            if (errand.visit.isIn(Question.Lane.QUICK) && now - errand.visit.sinceNanos >= PARK_NANOS) {
                errand.handBack();
            }
        }
        errands.removeIf(errand -> errand.hasReplied);
        for (int left = parked.size(); left > 0; left--) {
            var visit = parked.remove();
            boolean behind = written < visit.asks.index();
            if ((behind && now - visit.sinceNanos < PARK_NANOS) || isAboutAnErrand(visit)) {
                parked.add(visit);
            } else if (visit.isLastDesk.getAsBoolean()) {
                if (behind) {
                    reply(visit, true, Slots.NONE);
                } else {
                    answer(visit);
                }
            }
        }
        anyParked = !parked.isEmpty();
        if (anyParked || !errands.isEmpty()) {
            expiring.request();
        }
    }

    private boolean isAboutAnErrand(Visit visit) {
        for (var errand : errands) {
            if (errand.visit.asks.label().urgent().equals(visit.asks.label().urgent())) {
                return true;
            }
        }
        return false;
    }

    private void answer(Visit visit) {
        answerAtOnce(visit).ifPresent(answers -> reply(visit, false, answers));
    }

    /** Empty if a check's question needs the disk. Then another loop goes on with it, and replies. */
    private Optional<Slots> answerAtOnce(Visit visit) {
        var answering = new Answering(visit.asks, copies, failureLog);
        boolean isSlow = visit.isIn(Question.Lane.SLOW);
        boolean mayWait = !isSlow && !visit.isIn(Question.Lane.QUICK);
        if (mayWait ? answering.answerTheRest() : answering.answerFromMemory()) {
            return Optional.of(answering.answers());
        }
        var errand = new Errand(visit);
        Runnable reading = () -> errand.run(answering);
        if (isSlow ? disk.offerLong(reading) : disk.offer(reading)) {
            errands.removeIf(earlier -> earlier.hasReplied);
            errands.add(errand);
            expiring.request();
        } else {
            errand.handBack();
        }
        return Optional.empty();
    }

    /** From any thread. An answer that cannot be written must not take the others with it. */
    private void reply(Visit visit, boolean behind, Slots answers) {
        int to = visit.from;
        var replies = new Replies(visit.asks.label(), behind, loop.queueDelayNanos(), answers, visit.asks.heldMicros());
        if (replies.label().lane() == Question.Lane.QUICK && to != mesh.self() && answers.size() > 0) {
            onAnswered.accept(loop.nowNanos() - visit.sinceNanos);
        }
        try {
            sendWhatFits(to, replies);
        } catch (RuntimeException unwritable) {
            failureLog.survive(FailureLog.Work.QUESTION, unwritable);
            for (int i = 0; i < answers.size(); i++) {
                var answer = answers.values()[i];
                if (answer != null && !isWritable(answers.kinds()[i].answer(), answer)) {
                    answers.values()[i] = null;
                }
            }
            sendWhatFits(to, replies);
        }
    }

    /** The asker puts the questions that get no answer again. */
    private void sendWhatFits(int to, Replies replies) {
        var answers = replies.answers().values();
        for (int kept = answers.length;
                !mesh.sendIfItFits(to, replies, replies.label().way()); ) {
            kept /= 2;
            Arrays.fill(answers, kept, answers.length, null);
        }
    }

    private static boolean isWritable(Codec<Object> codec, Object answer) {
        try {
            codec.encode(answer);
            return true;
        } catch (RuntimeException _) {
            return false;
        }
    }
}
