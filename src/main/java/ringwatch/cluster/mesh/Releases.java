package ringwatch.cluster.mesh;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.ledger.Ledger;

/** The format in force, and which release each member runs, as one node hears it. */
public record Releases(int format, List<OfNode> nodes, boolean wouldRefuseSubmitters) {
    /** A node that is silent has no version and reads no format, since it may return with any release. */
    public record OfNode(int id, @Nullable String version, int newestFormat) {}

    /** An operator's wish, for the leader. */
    @WireId(40)
    public record Raise(int format) {}

    /** On the front loop. */
    public static Releases of(Ledger ledger, Presence presence) {
        var nodes = ledger.placement().members().stream()
                .map(member -> presence.lastStatus(member.id())
                        .filter(status -> !presence.isSilent(status.id()))
                        .map(status -> new OfNode(status.id(), status.version(), status.newestFormat()))
                        .orElse(new OfNode(member.id(), null, 0)));
        return new Releases(
                ledger.format(),
                nodes.toList(),
                ledger.hasFirstSubmitters() && ledger.policy().rules().hasSecondApprovals() && ledger.format() < 7);
    }

    /** The newest that any node reads. */
    public int newestFormat() {
        return nodes.stream().mapToInt(OfNode::newestFormat).reduce(format, Math::max);
    }

    /** Why a later format cannot come into force, for people. */
    public Optional<String> objectionTo(int later) {
        var unable = nodes.stream()
                .filter(node -> node.newestFormat < later)
                .map(node -> "node " + node.id + (node.version == null ? " does not answer" : " runs " + node.version))
                .toList();
        if (!unable.isEmpty()) {
            return Optional.of("Format %d needs every node to run a release that reads it, but %s"
                    .formatted(later, String.join(", ", unable)));
        }
        return wouldRefuseSubmitters
                ? Optional.of("The rule submitters still lists all admins that an upgrade found."
                        + " First have two names set it to those tokens with which programs add transfers")
                : Optional.empty();
    }
}
