package ringwatch.tools.generate;

import java.util.List;
import ringwatch.base.config.Blueprint;
import ringwatch.base.model.Event;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.tools.oracle.Oracle;

/** A whole workload in the oracle, with its first live transfers saved in the order of their indexes. */
public final class Judged {
    private final Meridian meridian;
    private final Oracle oracle;
    private final long firstLivePosition;

    public Judged(Meridian meridian, int liveTransfers) {
        this.meridian = meridian;
        oracle = new Oracle(Rules.ofNewCluster(Blueprint.DEFAULT_CURRENCY));
        firstLivePosition = load(oracle, meridian) + 1;
        for (long index = 0; index < liveTransfers; index++) {
            if (meridian.firstSending(index) == index) {
                oracle.add(new Saved(position(index), new Event.Live(meridian.live(index))));
            }
        }
    }

    /** Gives the oracle all but the live traffic, from position 1, and says how many events that were. */
    public static long load(Oracle oracle, Meridian meridian) {
        long position = 0;
        for (var part : Part.values()) {
            for (long index = 0; index < meridian.size(part); index++) {
                oracle.add(new Saved(++position, meridian.event(part, index)));
            }
        }
        return position;
    }

    public long position(long liveIndex) {
        return firstLivePosition + meridian.firstSending(liveIndex);
    }

    public boolean isStrong(long liveIndex, Reason reason) {
        return oracle.isStrong(position(liveIndex), reason);
    }

    public List<Reason> reasons(long liveIndex) {
        return oracle.reasons(position(liveIndex));
    }
}
