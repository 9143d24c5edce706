package ringwatch.base.config;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Member;

/**
 * A <i>mirror</i> holds whichever shards its <i>original</i> holds, and takes, checks and answers like any graph node. One for every
 * graph node doubles the zones, so the cluster carries more while no search meets more nodes. Its copies are never among the three that
 * notices, trims and sites rely on.
 */
public record Mirrors(List<Member> members) {
    /** An original feeds the log to all of its own. */
    public static final int MOST_OF_ONE = 7;

    private static final String RULE =
            "A mirror needs a graph node in its own site, which is no mirror and has fewer than " + MOST_OF_ONE;

    /** Makes mirrors of the last so many. */
    public static List<Member> amongLast(int count, List<Member> members) {
        var all = new ArrayList<>(members.subList(0, members.size() - count));
        members.subList(all.size(), members.size()).forEach(member -> all.add(new Mirrors(all).next(member)));
        return List.copyOf(all);
    }

    /** In the order in which they were added. */
    public List<Integer> of(int original) {
        return members.stream()
                .filter(member -> Objects.equals(member.mirrorOf(), original))
                .map(Member::id)
                .toList();
    }

    /** The node itself, unless it is a mirror. */
    public int originalOf(int node) {
        for (var member : members) {
            if (member.id() == node) {
                return Objects.requireNonNullElse(member.mirrorOf(), node);
            }
        }
        return node;
    }

    public boolean includes(int node) {
        return originalOf(node) != node;
    }

    /** Those that a further mirror in this site may have, with the fewest mirrors first. */
    public List<Integer> originalsFor(@Nullable String site) {
        return members.stream()
                .filter(member -> member.holdsGraph() && member.mirrorOf() == null)
                .filter(member -> Objects.equals(member.site(), site))
                .map(Member::id)
                .filter(node -> of(node).size() < MOST_OF_ONE)
                .sorted(Comparator.comparingInt(node -> of(node).size()))
                .toList();
    }

    /** Makes a newcomer the mirror of the node in its site that has the fewest. */
    public Member next(Member newcomer) {
        int original = originalsFor(newcomer.site()).stream()
                .findFirst()
                .orElseThrow(
                        () -> new IllegalArgumentException("Node " + newcomer.id() + " cannot be a mirror. " + RULE));
        return new Member(newcomer.id(), newcomer.host(), newcomer.port(), true, newcomer.site(), original);
    }

    /** Why a newcomer cannot have the original that it names, for people. */
    public Optional<String> objectionTo(Member newcomer) {
        return newcomer.mirrorOf() == null || originalsFor(newcomer.site()).contains(newcomer.mirrorOf())
                ? Optional.empty()
                : Optional.of(RULE);
    }
}
