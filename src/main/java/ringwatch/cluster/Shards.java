package ringwatch.cluster;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import ringwatch.cluster.Questions.Asks;
import ringwatch.cluster.Questions.Replies;
import ringwatch.ledger.Ledger;
import ringwatch.ledger.Placement;
import ringwatch.loop.Loop;
import ringwatch.loop.Nanos;

/** This node's end of all reads across shards: a router and a desk on each loop that reads, and the choice of copy. */
public final class Shards {
    private static final long AWAY_NANOS = Nanos.millis(750);

    static final int LANES = Question.Lane.values().length;

    /** The loops that ask and answer. The front loop only asks. */
    public record Loops(Loop front, List<Loop> quick, Loop slow, Loop query, Loop large, Loop background) {}

    /** For each shard its copies, in the order that this node prefers them. */
    private record Preference(long version, int[][] copies) {}

    private final Mesh mesh;
    private final Ledger ledger;
    private final Presence presence;
    private final Questions questions;
    private final int quickLoops;
    private final Map<Tenant.Size, Rooms> rooms;
    private final Strain strain;
    private final Mishaps mishaps;

    /** Those of the quick loops, then of the slow one, the query one, the front one, the background one and the large one. */
    private final List<Router> routers = new ArrayList<>();

    private final List<Desk> desks = new ArrayList<>();
    private volatile Preference preference = new Preference(-1, new int[0][]);

    public Shards(
            Loops loops,
            Mesh mesh,
            Ledger ledger,
            Presence presence,
            Copies copies,
            Questions questions,
            long incarnation) {
        this.mesh = mesh;
        this.ledger = ledger;
        this.presence = presence;
        this.questions = questions;
        this.mishaps = new Mishaps(loops.front::nowNanos);
        this.quickLoops = loops.quick.size();
        this.strain = new Strain(loops.quick, loops.front.nowNanos());
        for (var loop : Stream.concat(
                        loops.quick.stream(),
                        Stream.of(loops.slow, loops.query, loops.front, loops.background, loops.large))
                .toList()) {
            routers.add(new Router(loop, new Questions.Asker(incarnation, routers.size()), this, mishaps));
            desks.add(new Desk(loop, mesh, copies, mishaps));
        }
        rooms = Rooms.bySize(
                routers.get(quickLoops), routers.getLast(), Runtime.getRuntime().maxMemory());
        mesh.listen(Asks.class, questions.asksCodec(), this::onAsks);
        mesh.listen(Replies.class, questions.repliesCodec(), this::onReplies);
    }

    public List<Router> quick() {
        return routers.subList(0, quickLoops);
    }

    public Router slow() {
        return routers.get(quickLoops);
    }

    public Router query() {
        return routers.get(quickLoops + 1);
    }

    public Router front() {
        return routers.get(quickLoops + 2);
    }

    public Router background() {
        return routers.get(quickLoops + 3);
    }

    public Mishaps mishaps() {
        return mishaps;
    }

    /** On the front loop: how long questions have lately waited on this node. */
    public long strainNanos(long writerLagNanos) {
        return strain.update(front().loop().nowNanos(), writerLagNanos);
    }

    Rooms rooms(Tenant.Size size) {
        return Objects.requireNonNull(rooms.get(size));
    }

    public int largeSearchesWaiting() {
        return Stream.of(Tenant.Size.LARGE, Tenant.Size.VAST)
                .map(rooms::get)
                .distinct()
                .mapToInt(Rooms::waiters)
                .sum();
    }

    Questions questions() {
        return questions;
    }

    void send(int node, Asks asks) {
        try {
            mesh.send(node, asks);
        } catch (RuntimeException unwritable) {
            mishaps.survive(Mishaps.Work.QUESTION, unwritable);
        }
    }

    /** Asking again is cheap, so it comes sooner than giving a node up. */
    long quickPatienceNanos() {
        return presence.patienceNanos() / 2;
    }

    /** Silent for longer than a busy machine is. Asking again after each short silence would only keep it busy. */
    boolean isAway(int node) {
        return presence.awayNanos(node) > AWAY_NANOS;
    }

    boolean isUp(int node) {
        return presence.isUp(node);
    }

    void doubt(int node) {
        presence.doubt(node);
    }

    /** The copy to ask after {@code last}, which is -1 at first. Early tries pass over nodes that seem slow; later ones go round all. */
    int copyAfter(int shard, int last, int tries) {
        int[] copies = preferred()[shard];
        int start = 0;
        for (int i = 0; i < copies.length; i++) {
            start = copies[i] == last ? i + 1 : start;
        }
        if (tries < Placement.COPIES) {
            int prompt = firstOf(copies, start, node -> node != last && presence.isPrompt(node));
            int chosen = prompt >= 0 ? prompt : leastBehind(copies, start, last);
            if (chosen >= 0) {
                return tries == 0 ? relieved(shard, chosen, copies) : chosen;
            }
        }
        return copies[start % copies.length];
    }

    /** Each asker turns away from a strained copy for its own choice of shards, so that its questions still share packets. */
    private int relieved(int shard, int usual, int[] copies) {
        long usualNanos = presence.strainNanos(usual);
        int best = usual;
        long bestNanos = usualNanos;
        for (int i = 0; i < Math.min(copies.length, Placement.COPIES); i++) {
            long nanos = presence.strainNanos(copies[i]);
            if (nanos < bestNanos && presence.isPrompt(copies[i])) {
                best = copies[i];
                bestNanos = nanos;
            }
        }
        double lot = (HashCommon.murmurHash3((shard << 16) + mesh.self()) >>> 8) / (double) (1 << 24);
        return lot < Strain.shareToSpare(usualNanos, bestNanos) ? best : usual;
    }

    /** Of the copies that are up, or -1. Notices go at the pace of the quickest, so the others may be far behind it. */
    private int leastBehind(int[] copies, int start, int but) {
        int best = -1;
        for (int i = 0; i < copies.length; i++) {
            int node = copies[(start + i) % copies.length];
            if (node != but && presence.isUp(node) && (best < 0 || presence.lagNanos(node) < presence.lagNanos(best))) {
                best = node;
            }
        }
        return best;
    }

    boolean hasPrompterCopy(int shard, int than) {
        return !presence.isPrompt(than) && firstOf(preferred()[shard], 0, presence::isPrompt) >= 0;
    }

    private static int firstOf(int[] copies, int start, IntPredicate wanted) {
        for (int i = 0; i < copies.length; i++) {
            int node = copies[(start + i) % copies.length];
            if (wanted.test(node)) {
                return node;
            }
        }
        return -1;
    }

    private int[][] preferred() {
        var placement = ledger.placement();
        var known = preference;
        if (known.version != placement.version()) {
            known = new Preference(
                    placement.version(),
                    placement.copies().stream().map(this::nearestFirst).toArray(int[][]::new));
            preference = known;
        }
        return known.copies;
    }

    /** This node, then its zone, then the rest in an order that differs between nodes. A copy that is being built comes last. */
    private int[] nearestFirst(List<Integer> copies) {
        int self = mesh.self();
        return copies.stream()
                .sorted(Comparator.<Integer, Boolean>comparing(node -> copies.indexOf(node) >= Placement.COPIES)
                        .thenComparing(node -> node != self)
                        .thenComparing(node -> Placement.zone(node) != Placement.zone(self))
                        .thenComparingInt(node -> (copies.indexOf(node) + self) % copies.size()))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    private void onAsks(int from, Asks asks) {
        // A quick loop answers its own questions to this node, with no change of thread.
        int desk = switch (asks.lane()) {
            case QUICK -> Math.floorMod(asks.asker().router() + from - mesh.self(), quickLoops);
            case SLOW -> quickLoops;
            case QUERY -> quickLoops + 1;
            case BACKGROUND -> quickLoops + 3;
            case LARGE -> quickLoops + 4;
        };
        desks.get(desk).take(from, asks);
    }

    private void onReplies(int from, Replies replies) {
        if (replies.asker().router() < routers.size()) {
            var router = routers.get(replies.asker().router());
            router.loop().execute(() -> router.onReplies(from, replies));
        }
    }
}
