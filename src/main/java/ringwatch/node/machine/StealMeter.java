package ringwatch.node.machine;

import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Nanos;
import ringwatch.node.machine.KernelCounts.CoreTime;

/** How long this machine's cores have lately waited for its host, in percent of how long they worked. One thread notes, and any may ask. */
final class StealMeter {
    static final long PERIOD_NANOS = Nanos.millis(250);

    /** It averages over about so many periods. */
    private static final int PERIODS = 5;

    /** Half a core. The kernel counts in hundredths of a second, so one count would mean much on an idle machine. */
    private static final double LEAST_BUSY_SECONDS = PERIOD_NANOS / 2e9;

    /** One long pause says little about the next seconds. */
    private static final double MOST_PERCENT = 200;

    private @Nullable CoreTime last;
    private volatile double percent;

    /** Called once in each period. */
    void note(CoreTime now) {
        if (last != null) {
            double busySeconds = Math.max(LEAST_BUSY_SECONDS, now.busySeconds() - last.busySeconds());
            double latest = 100 * (now.stolenSeconds() - last.stolenSeconds()) / busySeconds;
            double before = percent;
            percent = before + (Math.clamp(latest, 0, MOST_PERCENT) - before) / PERIODS;
        }
        last = now;
    }

    int percent() {
        return (int) Math.round(percent);
    }
}
