package ringwatch.pipeline.check.grade;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Twin;
import ringwatch.pipeline.check.Agenda;
import ringwatch.store.Edge;
import ringwatch.store.Ref;

/**
 * Which of some edges are {@link Twin}s, so that a count or a sum has each payment once. An edge has no id. But twins are <em>alike</em>:
 * they have the same accounts and amount. So only such edges need their transfers read, and only where the result hangs on them.
 */
public record Twins(List<Pair> pairs) {
    public static final Twins NONE = new Twins(List.of());

    /** Of one payment: in the hub's id space, and from the histories of its two banks. */
    private static final int MOST_COPIES = 3;

    /** The refs of an imported copy, and of the one that it gives way to. */
    public record Pair(long copy, long original) {}

    /** In one round, or at once if there are no refs. */
    public static void among(Agenda agenda, Subject subject, Collection<Long> refs, Consumer<Twins> then) {
        var read = new LinkedHashMap<Long, Twin>();
        var onRead = Agenda.afterAll(refs.size(), () -> {
            var pairs = new ArrayList<Pair>();
            read.forEach((copy, one) -> read.forEach((original, other) -> {
                if (one.givesWayTo(other)) {
                    pairs.add(new Pair(copy, original));
                }
            }));
            then.accept(new Twins(pairs));
        });
        for (long ref : refs) {
            Standing.read(agenda, subject, ref, Ref.position(ref), standing -> {
                read.put(ref, new Twin(standing.transfer(), standing.isImported()));
                onRead.run();
            });
        }
    }

    /** Without each that gives way to another of them. */
    public List<Edge> once(List<Edge> edges) {
        return pairs.isEmpty()
                ? edges
                : edges.stream()
                        .filter(edge ->
                                edges.stream().noneMatch(other -> pairs.contains(new Pair(edge.ref(), other.ref()))))
                        .toList();
    }

    /** Takes what lists so many edges, and gives them all or those of so many payments. */
    public static List<Edge> enoughFor(int payments, IntFunction<List<Edge>> lister) {
        var edges = lister.apply(payments);
        return edges.size() >= payments && leastPayments(edges) < edges.size()
                ? lister.apply(MOST_COPIES * payments)
                : edges;
    }

    /** How many they are if as many as can be are twins. */
    public static int leastPayments(List<Edge> edges) {
        int payments = 0;
        for (int i = 0; i < edges.size(); i++) {
            payments += countAlike(edges.get(i), edges, i) % MOST_COPIES == 0 ? 1 : 0;
        }
        return payments;
    }

    /** The refs of those that are like another. */
    public static List<Long> alike(List<Edge> edges) {
        return edges.stream()
                .filter(edge -> countAlike(edge, edges, edges.size()) > 1)
                .map(Edge::ref)
                .distinct()
                .toList();
    }

    private static int countAlike(Edge edge, List<Edge> edges, int end) {
        int count = 0;
        for (int i = 0; i < end; i++) {
            var other = edges.get(i);
            count += other.amountMinor() == edge.amountMinor()
                            && other.other() == edge.other()
                            && other.direction() == edge.direction()
                    ? 1
                    : 0;
        }
        return count;
    }
}
