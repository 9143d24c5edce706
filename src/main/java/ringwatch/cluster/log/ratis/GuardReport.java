package ringwatch.cluster.log.ratis;

import java.util.List;
import org.apache.ratis.protocol.exceptions.RaftException;

/**
 * What a node tells another's guard about itself.
 *
 * @param seen what its node knows to be committed, whatever its own log holds
 * @param founder it may help start a new log
 * @param counts it has passed the guard and caught up since it started, so its log lacks nothing that it acknowledged
 * @param leads it is the leader of {@code term}
 */
record GuardReport(
        int node,
        long term,
        Place last,
        Seating seating,
        Landmark seen,
        Acquaintance acquaintance,
        boolean founder,
        boolean counts,
        boolean leads) {
    /** Of a node that holds no log. */
    static GuardReport ofSpare(Context context) throws RaftException {
        return new GuardReport(
                context.node(),
                0,
                Place.NOWHERE,
                new Seating(-1, List.of(), List.of()),
                context.witness().testify(),
                Acquaintance.UNKNOWN,
                context.founding().permitted(),
                false,
                false);
    }

    boolean isEmpty() {
        return last.equals(Place.NOWHERE);
    }

    boolean lostItsDisk() {
        return isEmpty() && !founder;
    }
}
