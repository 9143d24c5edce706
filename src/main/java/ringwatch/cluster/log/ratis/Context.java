package ringwatch.cluster.log.ratis;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.apache.ratis.protocol.RaftGroupId;
import org.slf4j.Logger;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.tls.MutualTls;

/**
 * What the parts of one node's log share.
 *
 * @param changed tells the listener, if more is committed or the state is another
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
        Hazards hazards,
        FailureDetector detector,
        Logger logger,
        Runnable changed,
        IntConsumer handOver,
        Consumer<Throwable> fatal) {
    RaftGroupId group() {
        return RaftGroupId.valueOf(config.id());
    }
}
