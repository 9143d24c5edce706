package ringwatch.serve.backtest;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import ringwatch.base.loop.Nanos;
import ringwatch.base.memory.HeapAccount;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Subject;
import ringwatch.base.wire.Codec;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Copies;
import ringwatch.cluster.reads.FailureLog;
import ringwatch.cluster.reads.Job;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.cluster.reads.Router;
import ringwatch.pipeline.check.grade.Period;
import ringwatch.pipeline.check.lists.ListCache;
import ringwatch.pipeline.check.mule.MuleCheck;
import ringwatch.pipeline.check.suite.Checks;
import ringwatch.pipeline.check.trail.HardSearches;
import ringwatch.store.Edges;
import ringwatch.store.Facts;

/**
 * A second set of the checks, for which the log stopped at one notice. It serves every position through that notice, and
 * what it builds or learns stays out of the live checks. Owned by the background loop.
 */
final class Workbench {
    /** Checks start their background work on a notice, so they hear the same one again and again. */
    private static final long REPEAT_NOTICE_NANOS = Nanos.millis(20);

    private record Kind<Q, A>(Codec<Q> question, Codec<A> answer, Answers.Handler<Q, A> handler) {
        byte[] answer(int shard, byte[] asked, int format) {
            return answer.upTo(format).encode(handler.answer(shard, question.decode(asked)));
        }
    }

    final Checks checks;
    private final Keys keys;
    private final Router router;
    private final Notice notice;
    private final IntSupplier format;
    private final Job background;
    private final Map<Integer, Kind<?, ?>> kinds = new HashMap<>();

    private final MuleCheck mules;

    /** Its checks draw on an account of their own, and all that they hold is one holding in the node's. */
    private final HeapAccount own;

    private final HeapAccount.Holding memory;

    Workbench(
            Keys keys,
            Edges edges,
            Facts facts,
            Copies copies,
            Router router,
            Notice notice,
            HeapAccount heap,
            IntSupplier format) {
        this.format = format;
        this.own = new HeapAccount(heap.bytes() / 2);
        this.memory = new HeapAccount.Holding(heap);
        this.mules = new MuleCheck(keys, edges, facts, copies::whole, own);
        this.checks =
                new Checks(keys, edges, facts, new HardSearches(keys, router.loop(), own), ListCache.none(keys), mules);
        this.keys = keys;
        this.router = router;
        this.notice = notice;
        this.background = newJob(() -> {});
    }

    /** Once the node cannot spare what it holds, it builds no more and says so. */
    void open(Runnable onOutOfRoom) {
        var answers = new Answers() {
            @Override
            public <A, Q extends Question<A>> void serve(Class<Q> kind, Class<A> answerKind, Handler<Q, A> handler) {
                kinds.putIfAbsent(Mesh.tagOf(kind), new Kind<>(Codec.of(kind), Codec.of(answerKind), handler));
            }
        };
        checks.all().forEach(check -> check.serve(answers));
        repeatNotice(onOutOfRoom);
    }

    void close() {
        background.callOff();
        memory.resize(0);
    }

    boolean reaches(long position) {
        return position <= notice.through();
    }

    /** A job that reads as of this bench's notice. */
    Job newJob(Runnable onFailure) {
        return Job.expendable(notice.index(), FailureLog.Work.READ, onFailure);
    }

    /** Runs work in a later turn of the background loop, with reads that stay on the background loops however they are used. */
    void run(Job job, long position, Consumer<Reads> work) {
        router.run(
                job,
                plain -> work.accept(new Reads() {
                    @Override
                    public <A> void ask(int shard, Question<A> question, Consumer<A> then) {
                        send(plain, position, shard, question, then);
                    }

                    @Override
                    public boolean isCalledOff() {
                        return job.isCalledOff();
                    }

                    @Override
                    public void slowly(Consumer<Reads> rest) {
                        run(job, position, rest);
                    }
                }));
    }

    /** Tells whether an account is busy in a transfer's period, at an amount. */
    void askIfBusy(Reads reads, Subject subject, Name account, long amountMinor, Consumer<Boolean> then) {
        var period = new Period(subject);
        reads.ask(
                keys.shard(account),
                period.activity(keys.key(account), amountMinor),
                found -> then.accept(period.unweighed(found.edges()).isBusy(Period.NO_STEP, Period.NO_STEP)));
    }

    Errand.Done answer(int shard, Errand errand) {
        return new Errand.Done(
                Objects.requireNonNull(kinds.get(errand.kind())).answer(shard, errand.question(), format.getAsInt()));
    }

    @SuppressWarnings("unchecked") // A kind is filed under its question's class.
    private <A> void send(Reads plain, long position, int shard, Question<A> question, Consumer<A> then) {
        int tag = Mesh.tagOf(question.getClass());
        var kind = (Kind<Question<A>, A>) Objects.requireNonNull(kinds.get(tag));
        plain.ask(
                shard,
                new Errand(
                        position,
                        notice,
                        tag,
                        kind.question.upTo(format.getAsInt()).encode(question),
                        question.delayNanos()),
                done -> then.accept(kind.answer.decode(done.answer())));
    }

    private void repeatNotice(Runnable onOutOfRoom) {
        if (background.isCalledOff()) {
            return;
        }
        long bytes = own.bytes() - own.freeBytes() + mules.hubBytes();
        memory.resize(bytes);
        if (!memory.canSpare(bytes)) {
            background.callOff();
            onOutOfRoom.run();
        } else {
            // Background reads go to the stores alone, so any bench can answer them.
            Consumer<Consumer<Reads>> reads = work -> run(background, 0, work);
            checks.all().forEach(check -> check.onNotice(notice.through(), List.of(), reads));
            checks.all().forEach(check -> check.onAnnounced(notice.through(), List.of(), reads));
            router.loop().after(REPEAT_NOTICE_NANOS, () -> repeatNotice(onOutOfRoom));
        }
    }
}
