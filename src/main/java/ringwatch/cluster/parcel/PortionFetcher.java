package ringwatch.cluster.parcel;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.loop.Coalescer;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.NodeStatus;
import ringwatch.cluster.mesh.Presence;

/**
 * Asks the keepers for this node's portions, in the log's order and only so far ahead of the writer.
 *
 * <p>A portion is lost once its parcel is released, as when this node's disk is old or empty, or if every keeper lacks it. That is
 * said only while other nodes have written the same shards, since the writer then gives up its own copies. Owned by the parcel loop.
 */
final class PortionFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(PortionFetcher.class);
    private static final long REVIEW_NANOS = Nanos.millis(20);

    /** A keeper that has answered nothing for so long is left for the next. It doubles with each round of them. */
    private static final long PATIENCE_NANOS = Nanos.millis(300);

    private static final int MOST_DOUBLINGS = 3;
    private static final long LONGEST_WAIT_NANOS = Nanos.seconds(3);
    private static final long WARN_NANOS = Nanos.seconds(30);

    private final Loop loop;
    private final Mesh mesh;
    private final Ledger ledger;
    private final Presence presence;
    private final Supplier<Succession> succession;
    private final long asker;
    private final long maxBytes;
    private final Runnable onSettled;
    private final Coalescer asking;
    private final Coalescer reviewing;

    /** The claims of one entry are taken up together. */
    private final ArrayDeque<List<Claim>> waiting = new ArrayDeque<>();

    private final Map<Long, Claim> open = new LinkedHashMap<>();
    private final Map<Integer, Long> answeredNanos = new HashMap<>();
    private long claims;
    private long bytesAhead;
    private long progressNanos;
    private volatile long releasedThrough;

    PortionFetcher(
            Loop loop,
            Mesh mesh,
            Ledger ledger,
            Presence presence,
            Supplier<Succession> succession,
            long asker,
            long maxBytes,
            Runnable onSettled) {
        this.loop = loop;
        this.mesh = mesh;
        this.ledger = ledger;
        this.presence = presence;
        this.succession = succession;
        this.asker = asker;
        this.maxBytes = maxBytes;
        this.onSettled = onSettled;
        asking = new Coalescer(loop, 0, this::ask);
        reviewing = new Coalescer(loop, REVIEW_NANOS, this::review);
        mesh.listen(PortionServer.Given.class, loop, this::onGiven);
    }

    /** From any thread, in the log's order. */
    void add(List<Claim> ofOneEntry) {
        loop.execute(() -> {
            waiting.add(ofOneEntry);
            asking.request();
        });
    }

    /** From any thread: the writer is done with them. */
    void release(List<Claim> ofOneEntry) {
        loop.execute(() -> {
            bytesAhead -= bytesOf(ofOneEntry);
            asking.request();
        });
    }

    /** From any thread. */
    long releasedThrough() {
        return releasedThrough;
    }

    private void review() {
        if (!open.isEmpty()) {
            ask();
        }
    }

    private void ask() {
        long now = loop.nowNanos();
        progressNanos = open.isEmpty() ? now : progressNanos;
        releasedThrough = Math.max(releasedThrough, ledger.parcels().releasedThrough());
        while (!waiting.isEmpty() && bytesAhead < maxBytes) {
            bytesAhead += bytesOf(waiting.element());
            waiting.remove().forEach(claim -> open.put(++claims, claim));
        }
        followSuccession();
        if (open.values().removeIf(this::settleIfLost)) {
            progressNanos = now;
            onSettled.run();
        }
        var wishes = new TreeMap<Integer, List<PortionServer.Wish>>();
        open.forEach((number, claim) -> {
            if (isDue(claim, now)) {
                claim.askedNode = next(claim);
                claim.askedNanos = now;
                var handle = claim.handle;
                wishes.computeIfAbsent(claim.askedNode, _ -> new ArrayList<>())
                        .add(new PortionServer.Wish(
                                number, handle.parcel(), handle.chunk(), claim.shards.toLongArray()));
            }
        });
        wishes.forEach((node, some) -> mesh.send(node, new PortionServer.Wanted(asker, some)));
        if (!open.isEmpty()) {
            warnIfStuck(now);
            reviewing.request();
        }
    }

    /** Only a claim that every source has failed looks for others. */
    private void followSuccession() {
        var failed = open.values().stream()
                .filter(claim -> claim.tries >= claim.sources.size())
                .toList();
        if (!failed.isEmpty()) {
            var now = succession.get();
            failed.forEach(claim -> claim.sources = now.sourcesOf(claim.handle.parcel()));
        }
    }

    private boolean isDue(Claim claim, long now) {
        if (claim.askedNode == Claim.NOBODY) {
            return true;
        }
        long waitedNanos = now - claim.askedNanos;
        long quietNanos = Math.min(waitedNanos, now - answeredNanos.getOrDefault(claim.askedNode, claim.askedNanos));
        int rounds = claim.tries / (claim.sources.size() + 1);
        return quietNanos >= PATIENCE_NANOS << Math.min(rounds, MOST_DOUBLINGS) || waitedNanos >= LONGEST_WAIT_NANOS;
    }

    /** This node if it is a keeper, then the one that packed it and has it in memory. After them comes any node, which may know of a release. */
    private int next(Claim claim) {
        var nodes = new ArrayList<>(claim.sources);
        if (nodes.removeIf(node -> node == mesh.self())) {
            nodes.addFirst(mesh.self());
        }
        while (true) {
            int turn = claim.tries++ % (nodes.size() + 1);
            if (turn == nodes.size()) {
                var heard = presence.statuses().map(NodeStatus::id).toList();
                return heard.isEmpty() ? mesh.self() : heard.get(claim.tries / (nodes.size() + 1) % heard.size());
            } else if (presence.awayNanos(nodes.get(turn)) < 2 * PATIENCE_NANOS) {
                return nodes.get(turn);
            }
        }
    }

    private void onGiven(int from, PortionServer.Given given) {
        if (given.asker() != asker) {
            return;
        }
        long now = loop.nowNanos();
        answeredNanos.put(from, now);
        releasedThrough = Math.max(releasedThrough, given.releasedThrough());
        for (var answer : given.answers()) {
            var claim = open.get(answer.claim());
            if (claim != null && answer.rows() != null) {
                open.remove(answer.claim());
                claim.rows = answer.rows();
                claim.isSettled = true;
                progressNanos = now;
            } else if (claim != null) {
                if (claim.sources.contains(from) && claim.lacking.add(from)) {
                    claim.askedNode = Claim.NOBODY;
                }
                asking.request();
            }
        }
        onSettled.run();
    }

    private boolean settleIfLost(Claim claim) {
        boolean isGone = claim.lastPosition <= releasedThrough || claim.lacking.containsAll(claim.sources);
        claim.isSettled = isGone && areWrittenElsewhere(claim);
        return claim.isSettled;
    }

    private boolean areWrittenElsewhere(Claim claim) {
        var unseen = (BitSet) claim.shards.clone();
        presence.statuses()
                .filter(status -> status.id() != mesh.self() && status.writtenIndex() >= claim.index)
                .forEach(status -> Arrays.stream(status.wholeShards()).forEach(unseen::clear));
        return unseen.isEmpty();
    }

    private void warnIfStuck(long now) {
        if (now - progressNanos >= WARN_NANOS) {
            progressNanos = now;
            var oldest = open.values().iterator().next();
            LOG.warn(
                    "The writer waits for imported rows up to position {}, which nodes {} keep",
                    oldest.lastPosition,
                    oldest.handle.parcel().keepers());
        }
    }

    private long bytesOf(List<Claim> some) {
        int shards = ledger.placement().copies().size();
        return some.stream().mapToLong(claim -> claim.bytes(shards)).sum();
    }
}
