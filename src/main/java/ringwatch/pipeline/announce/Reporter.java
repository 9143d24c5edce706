package ringwatch.pipeline.announce;

import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.uplink.Resend;
import ringwatch.cluster.uplink.Uplink;

/** Takes the writer's newest report to the leader, and again until a notice covers it. Owned by the front loop. */
public final class Reporter {
    private final int self;
    private final Loop loop;
    private final Ledger ledger;
    private final Uplink uplink;
    private final Resend resend;
    private final AtomicBoolean isDue = new AtomicBoolean();
    private volatile Uplink.@Nullable Held newest;
    private long announcedThrough;

    /** When the last notice was seen, or none was awaited. */
    private long noticeNanos;

    public Reporter(int self, Loop loop, Ledger ledger, Uplink uplink) {
        this.self = self;
        this.loop = loop;
        this.ledger = ledger;
        this.uplink = uplink;
        this.resend = new Resend(loop.nowNanos(), uplink.route());
        this.noticeNanos = loop.nowNanos();
        uplink.addSource(this::offer);
    }

    /** From any thread. */
    public void onHeld(Uplink.Held report) {
        newest = report;
        wake();
    }

    public void tick() {
        if (unannounced() == null || ledger.announcedThrough() != announcedThrough) {
            announcedThrough = ledger.announcedThrough();
            noticeNanos = loop.nowNanos();
        }
        uplink.onSilence(loop.nowNanos() - noticeNanos);
        if (unannounced() != null && resend.isDue(loop.nowNanos(), uplink.route())) {
            wake();
        }
    }

    private void wake() {
        isDue.set(true);
        uplink.wakeForReport();
    }

    private void offer() {
        if (isDue.getAndSet(false)) {
            var report = unannounced();
            if (report != null) {
                uplink.offer(report);
            }
            resend.restart(loop.nowNanos(), uplink.route());
        }
    }

    /** No notice relies on a mirror. Its reports only time its other offers. */
    private Uplink.@Nullable Held unannounced() {
        var report = ledger.placement().mirrors().includes(self) ? null : newest;
        return report != null && report.through() > ledger.announcedThrough() ? report : null;
    }
}
