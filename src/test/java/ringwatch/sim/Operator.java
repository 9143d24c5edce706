package ringwatch.sim;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Placement;
import ringwatch.cluster.placement.Resize;
import ringwatch.serve.query.Read;

/** Adds and removes nodes as the commands do: one wish after another, each through any node until it is met. */
final class Operator {
    private static final long RETRY_NANOS = Nanos.millis(50);

    private final SimulatedCluster cluster;
    private final ArrayDeque<Resize> wishes = new ArrayDeque<>();

    Operator(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    void addLatecomers() {
        cluster.hosts.getFirst().shape.added().forEach(member -> wish(new Resize.Add(member)));
    }

    void remove(int node) {
        wish(new Resize.Remove(node));
    }

    /** Tells each of some nodes, once none of them hears the lost ones any more. */
    void declareLost(List<Host> lost, List<Host> told) {
        cluster.runFor(Duration.ofSeconds(3));
        var answers = new ArrayList<Boolean>();
        for (var host : told) {
            for (var gone : lost) {
                host.call(
                        node -> CompletableFuture.completedFuture(
                                node.controls().declareLost(gone.id)),
                        answer -> answers.add(answer.orElse(false)));
            }
        }
        cluster.runUntil("all are told", () -> answers.size() == lost.size() * told.size());
        Checker.require(!answers.contains(false), "Each node takes the declaration", answers);
    }

    /** Every wish is met, all who were told to leave have left, and no shard is moving. */
    boolean isSatisfied() {
        var placement = cluster.witness.placement();
        return wishes.isEmpty() && placement.staying().equals(placement.members()) && placement.moving() == 0;
    }

    void wish(Resize resize) {
        wishes.add(resize);
        if (wishes.size() == 1) {
            ask();
        }
    }

    private void ask() {
        var wish = wishes.element();
        var host = cluster.scheduler.pick(cluster.hosts);
        host.call(node -> node.controls().resize(wish, host.config.adminTokenHash()), answer -> {
            if (answer.orElse(null) instanceof Read.Found<Placement>(Placement placement) && wish.isMetBy(placement)) {
                wishes.remove();
            }
            if (!wishes.isEmpty()) {
                cluster.scheduler.after(RETRY_NANOS, this::ask);
            }
        });
    }
}
