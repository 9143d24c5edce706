package ringwatch.cluster.log.ratis;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftGroupId;
import org.slf4j.Logger;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.tls.MutualTls;

/**
 * What the parts of one node's log share.
 *
 * @param lost those that an operator has declared lost in this start, while the {@link Guard} may need that word
 * @param changed tells the listener, if more is committed or the state is another
 * @param appended tells that a follower has taken entries
 * @param handOver passes the lead to a member, if this one leads. On the loop
 * @param fatal stops the node
 */
record Context(
        ClusterConfig config,
        int node,
        LogFolder folder,
        Optional<MutualTls> tls,
        LogLoop loop,
        Founding founding,
        Witness witness,
        Incarnations incarnations,
        EntryReader reader,
        Set<Integer> lost,
        Hazards hazards,
        Timers timers,
        FailureDetector detector,
        Logger logger,
        Runnable changed,
        Runnable appended,
        IntConsumer handOver,
        Consumer<Throwable> fatal) {
    /** Every node that this one has heard of, but for what the log says. Some may have left. */
    List<Seat> knownNodes() {
        return Stream.concat(Seat.of(config.members()).stream(), witness.newest().nodes().stream())
                .distinct()
                .toList();
    }

    /** A node that was lost and starts again asks before it takes part in anything. */
    void onAsked(int asker, Message.Ask ask) {
        lost.remove(asker);
        incarnations.onAsked(asker, ask.incarnation());
    }

    RaftGroupId group() {
        return RaftGroupId.valueOf(config.id());
    }
}
