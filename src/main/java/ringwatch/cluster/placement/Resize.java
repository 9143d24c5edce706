package ringwatch.cluster.placement;

import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.Mirrors;
import ringwatch.base.model.Event;
import ringwatch.base.model.Member;
import ringwatch.cluster.ledger.Placement;

/** An operator's wish for one node more or fewer, or in another site. It changes only the members, and the placement controller then moves the rest. */
public sealed interface Resize {
    boolean isMetBy(Placement placement);

    /** Why it cannot be met, for people. Of the nodes {@code declaredLost}, the placement may not know. */
    Optional<String> objection(Placement placement, Set<Integer> declaredLost);

    Placement applyTo(Placement placement);

    /** How the feed of changes shows it. There must be no objection. */
    default Event.MemberChanged asEvent(Placement before) {
        var members = applyTo(before).members();
        IntFunction<Member> member = id ->
                members.stream().filter(each -> each.id() == id).findFirst().orElseThrow();
        return switch (this) {
            case Add(var added) -> new Event.MemberChanged(added, Event.MemberChanged.Step.ADD);
            case Remove(int node) -> new Event.MemberChanged(member.apply(node), Event.MemberChanged.Step.REMOVE);
            case Locate(int node, var _) ->
                new Event.MemberChanged(member.apply(node), Event.MemberChanged.Step.LOCATE);
        };
    }

    /** Takes in a node, which starts empty. */
    record Add(Member member) implements Resize {
        @Override
        public boolean isMetBy(Placement placement) {
            return placement.staying().contains(member);
        }

        @Override
        public Optional<String> objection(Placement placement, Set<Integer> declaredLost) {
            if (member.id() < placement.nextId()) {
                return Optional.of("Ids only rise and are never used again. The next is " + placement.nextId());
            } else if (placement.members().size() >= Blueprint.MAX_NODES) {
                return Optional.of("A cluster has at most " + Blueprint.MAX_NODES + " nodes");
            } else if (member.site() == null && placement.sites().areNamed()) {
                return Optional.of("The nodes are in the sites "
                        + placement.sites().names() + ", so a new one needs its site too: HOST@SITE");
            }
            return placement.members().stream()
                    .filter(other -> other.host().equals(member.host())
                            && Math.abs(other.port() - member.port()) < Blueprint.PORTS_PER_NODE)
                    .findFirst()
                    .map(other -> "Node " + other.id() + " has those ports")
                    .or(() -> new Mirrors(placement.staying()).objectionTo(member));
        }

        @Override
        public Placement applyTo(Placement now) {
            var members =
                    Stream.concat(now.members().stream(), Stream.of(member)).toList();
            return now.next(members, now.seats(), now.copies(), now.retired());
        }
    }

    /** Tells a node to leave. */
    record Remove(int node) implements Resize {
        @Override
        public boolean isMetBy(Placement placement) {
            return placement.retired().contains(node);
        }

        @Override
        public Optional<String> objection(Placement placement, Set<Integer> declaredLost) {
            var after = applyTo(placement);
            var mirrors = new Mirrors(placement.staying()).of(node);
            if (after.staying().size() == placement.staying().size()) {
                return Optional.of("There is no node " + node);
            } else if (!mirrors.isEmpty()) {
                return Optional.of("Nodes " + mirrors + " mirror node " + node + ". Remove them first");
            } else if (after.staying().size() < ClusterConfig.LOG_SEATS
                    || after.holders().size() < Placement.COPIES) {
                return Optional.of("Five nodes must stay, three of them holding the graph. Add one first");
            }
            var sites = placement.sitesLeft();
            boolean isGivenUp = placement.staying().stream()
                    .map(Member::id)
                    .filter(other -> sites.of(other).equals(sites.of(node)))
                    .allMatch(declaredLost::contains);
            return after.sitesLeft()
                    .shortfall()
                    .filter(_ -> sites.binds() && !isGivenUp)
                    .map(why -> "Without node " + node + ", losing a site may lose saved transfers: " + why
                            + ". Add a node first. To give site " + sites.of(node)
                            + " up, stop its nodes and declare each lost");
        }

        @Override
        public Placement applyTo(Placement now) {
            var retired = Stream.concat(now.retired().stream(), Stream.of(node)).toList();
            return now.next(now.members(), now.seats(), now.copies(), retired);
        }
    }

    /** Says which site a node is in. */
    record Locate(int node, String site) implements Resize {
        @Override
        public boolean isMetBy(Placement placement) {
            return placement.members().stream().anyMatch(member -> member.id() == node && site.equals(member.site()));
        }

        @Override
        public Optional<String> objection(Placement placement, Set<Integer> declaredLost) {
            return isMetBy(applyTo(placement)) ? Optional.empty() : Optional.of("There is no node " + node);
        }

        @Override
        public Placement applyTo(Placement now) {
            var members = now.members().stream()
                    .map(member -> member.id() == node ? member.in(site) : member)
                    .toList();
            return now.next(members, now.seats(), now.copies(), now.retired());
        }
    }
}
