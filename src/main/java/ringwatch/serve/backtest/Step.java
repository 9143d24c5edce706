package ringwatch.serve.backtest;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Policy;
import ringwatch.base.model.Rules;
import ringwatch.cluster.reads.FailureLog;
import ringwatch.cluster.reads.Job;
import ringwatch.cluster.reads.Router;
import ringwatch.serve.backtest.Backtests.Judged;
import ringwatch.serve.backtest.Backtests.Result;
import ringwatch.serve.query.Inquiries;
import ringwatch.serve.query.Read;

/** Judges the transfers at some positions, a few side by side, until they or its time run out. Owned by the background loop. */
final class Step {
    private static final long FINDING_NANOS = Nanos.seconds(4);
    /** After this long no further transfer is begun. */
    private static final long BEGINNING_NANOS = Nanos.seconds(2);

    static final long LONGEST_NANOS = FINDING_NANOS + BEGINNING_NANOS + Retrial.LIMIT_NANOS;

    /** Enough to fill the waits for other nodes. More would only lengthen the queue that people's queries stand in. */
    private static final int SIDE_BY_SIDE = 8;

    private final Router router;
    private final Job finding;
    private final Workbench bench;
    private final Rules inForce;
    private final Rules tried;
    private final Consumer<Read<Result>> done;
    private final ArrayDeque<SavedTransfers.Entry> waiting = new ArrayDeque<>();
    private final List<Judged> judged = new ArrayList<>();
    private long lastBeginNanos;
    private int underWay;
    private boolean settlementsStand;

    Step(Router router, Notice notice, Workbench bench, Rules inForce, Rules tried, Consumer<Read<Result>> done) {
        this.router = router;
        this.finding = Job.expendable(
                notice.index(), FailureLog.Work.READ, () -> done.accept(new Read.Unavailable<>(Inquiries.FAILED)));
        this.bench = bench;
        this.inForce = inForce;
        this.tried = tried;
        this.done = done;
    }

    void start(SavedTransfers archive, long[] positions, Policy present) {
        settlementsStand = present.settlementsStand();
        router.run(finding, reads -> archive.find(positions, present.cutoff(), reads, this::onFound));
        router.loop().after(FINDING_NANOS, () -> {
            if (!finding.isCalledOff()) {
                finding.callOff();
                done.accept(new Read.Unavailable<>("No copy of a shard answered in time"));
            }
        });
    }

    private void onFound(List<SavedTransfers.Entry> entries) {
        finding.callOff();
        waiting.addAll(entries);
        lastBeginNanos = router.loop().nowNanos() + BEGINNING_NANOS;
        goOn();
    }

    private void onJudged(Judged transfer) {
        judged.add(transfer);
        underWay--;
        goOn();
    }

    private void goOn() {
        boolean inTime = judged.isEmpty() || router.loop().nowNanos() - lastBeginNanos < 0;
        for (; inTime && underWay < SIDE_BY_SIDE && !waiting.isEmpty(); underWay++) {
            new Retrial(bench, waiting.remove(), settlementsStand, this::onJudged).start(router.loop(), inForce, tried);
        }
        if (underWay == 0) {
            judged.sort(Comparator.comparingLong(Judged::position));
            var left = waiting.stream().map(SavedTransfers.Entry::position).toList();
            done.accept(new Read.Found<>(new Result(inForce, tried, judged, left)));
        }
    }
}
