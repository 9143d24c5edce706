package ringwatch.pipeline.ingest;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.reads.FailureLog;
import ringwatch.cluster.reads.Job;
import ringwatch.cluster.reads.Router;
import ringwatch.pipeline.check.Check;
import ringwatch.pipeline.check.trail.FlowCheck;

/** Judges the payee of a presumed resend as things stand now. Nothing is saved, and no alert is raised. Owned by the front loop. */
public final class PayeeCheck {
    private static final long LOOK_AGAIN_NANOS = Nanos.millis(2);

    private final Keys keys;
    private final Loop front;
    private final Ledger ledger;
    private final Router router;
    private final @Nullable Check mules;

    /** A node that only keeps the log has no check, and so doubts every payee. */
    public PayeeCheck(Keys keys, Loop front, Ledger ledger, Router router, @Nullable Check mules) {
        this.keys = keys;
        this.front = front;
        this.ledger = ledger;
        this.router = router;
        this.mules = mules;
    }

    /** Whether it is a mule, is near one, or is in a high-risk country. */
    public void isInDoubt(Transfer transfer, Job job, Consumer<Boolean> then) {
        whenAnnounced(
                ledger.lastPosition(),
                job,
                () -> judge(
                        transfer,
                        isInDoubt -> front.execute(() -> {
                            if (!job.isCalledOff()) {
                                then.accept(isInDoubt);
                            }
                        })));
    }

    private void whenAnnounced(long position, Job job, Runnable then) {
        if (ledger.announcedThrough() >= position) {
            then.run();
        } else if (!job.isCalledOff()) {
            front.after(LOOK_AGAIN_NANOS, () -> whenAnnounced(position, job, then));
        }
    }

    private void judge(Transfer transfer, Consumer<Boolean> done) {
        var check = mules;
        if (check == null) {
            done.accept(true);
            return;
        }
        var subject = new Subject(ledger.announcedThrough(), transfer, ledger.policy());
        router.run(
                Job.expendable(ledger.index(), FailureLog.Work.CHECK, () -> done.accept(true)),
                reads -> FlowCheck.judgeCountry(keys, subject, reads, isHighRisk -> {
                    if (isHighRisk) {
                        done.accept(true);
                    } else {
                        check.judge(
                                subject,
                                reads,
                                found -> done.accept(
                                        found.filter(it -> !it.weak()).isPresent()));
                    }
                }));
    }
}
