package ringwatch.cluster.placement;

import java.util.Optional;
import java.util.stream.Stream;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.model.Member;
import ringwatch.cluster.ledger.Placement;

/** An operator's wish for one node more or fewer. It changes only the members, and the placement controller then moves the rest. */
public sealed interface Resize {
    boolean isMetBy(Placement placement);

    /** Why it cannot be met, for people. */
    Optional<String> objection(Placement placement);

    Placement applyTo(Placement placement);

    /** Takes in a node, which starts empty. */
    record Add(Member member) implements Resize {
        @Override
        public boolean isMetBy(Placement placement) {
            return placement.staying().contains(member);
        }

        @Override
        public Optional<String> objection(Placement placement) {
            if (member.id() < placement.nextId()) {
                return Optional.of("Ids only rise and are never used again. The next is " + placement.nextId());
            } else if (placement.members().size() >= Blueprint.MAX_NODES) {
                return Optional.of("A cluster has at most " + Blueprint.MAX_NODES + " nodes");
            }
            return placement.members().stream()
                    .filter(other -> other.host().equals(member.host())
                            && Math.abs(other.port() - member.port()) < Blueprint.PORTS_PER_NODE)
                    .findFirst()
                    .map(other -> "Node " + other.id() + " has those ports");
        }

        @Override
        public Placement applyTo(Placement now) {
            var members =
                    Stream.concat(now.members().stream(), Stream.of(member)).toList();
            return new Placement(now.version() + 1, members, now.seats(), now.copies(), now.retired());
        }
    }

    /** Tells a node to leave. */
    record Remove(int node) implements Resize {
        @Override
        public boolean isMetBy(Placement placement) {
            return placement.retired().contains(node);
        }

        @Override
        public Optional<String> objection(Placement placement) {
            var after = applyTo(placement);
            if (after.staying().size() == placement.staying().size()) {
                return Optional.of("There is no node " + node);
            } else if (after.staying().size() < ClusterConfig.LOG_SEATS
                    || after.holders().size() < Placement.COPIES) {
                return Optional.of("Five nodes must stay, three of them holding the graph. Add one first");
            }
            return Optional.empty();
        }

        @Override
        public Placement applyTo(Placement now) {
            var retired = Stream.concat(now.retired().stream(), Stream.of(node)).toList();
            return new Placement(now.version() + 1, now.members(), now.seats(), now.copies(), retired);
        }
    }
}
