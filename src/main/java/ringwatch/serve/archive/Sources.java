package ringwatch.serve.archive;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Member;
import ringwatch.cluster.ledger.Archives;
import ringwatch.cluster.ledger.Parcel;
import ringwatch.cluster.log.ReplicatedLog;

/** The nodes that an archiver asks, and how long it waits for them. Owned by its loop. */
final class Sources {
    private static final long LEAST_PATIENCE_NANOS = Nanos.seconds(1);
    private static final long MOST_PATIENCE_NANOS = Nanos.seconds(16);
    private static final long SHUNNED_NANOS = Nanos.seconds(10);

    /** After so many failures in a row it is the network or this machine that is slow, and not a node. */
    private static final int FAILURES_PER_DOUBLING = ClusterConfig.LOG_SEATS;

    private static final int USUAL_WAITS_PER_PATIENCE = 4;

    private final Loop loop;
    private final String clusterId;
    private final Archiver.Cluster cluster;
    private final Map<Integer, Long> failedNanos = new HashMap<>();
    private List<Member> members;
    private List<Integer> seats = List.of();
    private int leader = ReplicatedLog.NOBODY;
    private Member current;
    private long patienceNanos = LEAST_PATIENCE_NANOS;
    private int failures;

    Sources(Loop loop, String clusterId, Archiver.Cluster cluster, List<Member> members) {
        this.loop = loop;
        this.clusterId = clusterId;
        this.cluster = cluster;
        this.members = members;
        this.current = members.getFirst();
    }

    Member current() {
        return current;
    }

    void learn(List<Member> membersNow) {
        members = membersNow;
    }

    void learn(Answer.Page page) {
        seats = page.seats();
        leader = page.leader();
    }

    /** Every transfer waits for the leader, so the archiver does not stay with it. */
    boolean isAtLeader() {
        return current.id() == leader;
    }

    /** To the next member of the log. If all have failed lately, the seats may have moved, so any node will do. */
    void moveOn() {
        int from = current.id();
        current = members.stream()
                .min(Comparator.comparing(this::isShunned)
                        .thenComparing(member -> member.id() == from)
                        .thenComparing(member -> !isShunned(member) && !seats.contains(member.id()))
                        .thenComparing(member -> member.id() <= from)
                        .thenComparingInt(Member::id))
                .orElseThrow();
    }

    /** Its first keepers, the current node, which knows whether it counts at all, and any that may have taken it over. Those that have failed lately come last. */
    List<Member> keepersOf(Parcel parcel) {
        var keepers = parcel.keepers().stream().flatMap(id -> members.stream().filter(member -> member.id() == id));
        return Stream.of(keepers, Stream.of(current), members.stream())
                .flatMap(some -> some)
                .distinct()
                .sorted(Comparator.comparing(this::isShunned))
                .toList();
    }

    void ask(Member node, Request.Wish wish, Consumer<Answer> then) {
        long askedNanos = loop.nowNanos();
        cluster.ask(node, new Request(clusterId, wish), patienceNanos, answer -> {
            if (answer instanceof Answer.Unavailable(var cause)) {
                onFailed(node);
                then.accept(new Answer.Unavailable("node " + node.id() + ": " + cause));
            } else {
                failures = 0;
                failedNanos.remove(node.id());
                long wanted = USUAL_WAITS_PER_PATIENCE * (loop.nowNanos() - askedNanos);
                patienceNanos =
                        Math.clamp(Math.max(wanted, patienceNanos / 2), LEAST_PATIENCE_NANOS, MOST_PATIENCE_NANOS);
                then.accept(answer);
            }
        });
    }

    /** It takes two trips through the log, so its failure says nothing of the node's own seat. */
    void tell(Archives.@Nullable Note note, Consumer<Answer> then) {
        cluster.ask(current, new Request(clusterId, new Request.Tell(note)), 2 * patienceNanos, then);
    }

    private void onFailed(Member node) {
        failedNanos.put(node.id(), loop.nowNanos());
        if (++failures % FAILURES_PER_DOUBLING == 0) {
            patienceNanos = Math.min(2 * patienceNanos, MOST_PATIENCE_NANOS);
        }
        if (node.id() == current.id()) {
            moveOn();
        }
    }

    private boolean isShunned(Member node) {
        var since = failedNanos.get(node.id());
        return since != null && loop.nowNanos() - since < SHUNNED_NANOS;
    }
}
