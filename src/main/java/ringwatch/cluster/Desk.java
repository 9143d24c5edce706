package ringwatch.cluster;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.cluster.Questions.Asks;
import ringwatch.cluster.Questions.Replies;
import ringwatch.cluster.Questions.Reply;
import ringwatch.graph.Erased;
import ringwatch.loop.Coalescer;
import ringwatch.loop.Loop;

/**
 * Answers questions from this node's copies. A question waits until the writer has seen the asker's notice, so a copy
 * that is behind is slow but never says "no edges". Owned by one loop.
 */
final class Desk {
    /** Past this many waiting messages the oldest is dropped. Its asker has long since turned to another copy. */
    private static final int MAX_WAITING = 1024;

    /** Answers can be large, so a reply carries only this many. */
    private static final int MAX_QUERY_REPLIES = 16;

    private record Visit(int from, Asks asks) {}

    private final Loop loop;
    private final Mesh mesh;
    private final Copies copies;
    private final Mishaps mishaps;
    private final ArrayDeque<Visit> waiting = new ArrayDeque<>();
    private final Coalescer resuming;
    private volatile boolean anyWaiting;

    Desk(Loop loop, Mesh mesh, Copies copies, Mishaps mishaps) {
        this.mishaps = mishaps;
        this.loop = loop;
        this.mesh = mesh;
        this.copies = copies;
        this.resuming = new Coalescer(loop, 0, this::resume);
        copies.onWritten(() -> {
            if (anyWaiting) {
                resuming.request();
            }
        });
    }

    /** From any thread. */
    void take(int from, Asks asks) {
        loop.execute(() -> {
            var visit = new Visit(from, asks);
            if (!tryAnswer(visit)) {
                if (waiting.size() == MAX_WAITING) {
                    waiting.remove();
                }
                waiting.add(visit);
                anyWaiting = true;
                // The writer may have moved on just before it could see the flag.
                if (copies.writtenIndex() >= asks.index()) {
                    resuming.request();
                }
            }
        });
    }

    private void resume() {
        for (int left = waiting.size(); left > 0; left--) {
            var visit = waiting.remove();
            if (!tryAnswer(visit)) {
                waiting.add(visit);
            }
        }
        anyWaiting = !waiting.isEmpty();
    }

    private boolean tryAnswer(Visit visit) {
        var asks = visit.asks;
        if (copies.writtenIndex() < asks.index()) {
            return false;
        }
        int perReply = asks.lane() == Question.Lane.QUICK ? asks.asks().size() : MAX_QUERY_REPLIES;
        for (int start = 0; start < asks.asks().size(); start += perReply) {
            var part = asks.asks().subList(start, Math.min(asks.asks().size(), start + perReply));
            var replies = new ArrayList<Reply>(part.size());
            part.forEach(ask -> replies.add(new Reply(ask.id(), ask.kind(), answer(ask))));
            send(visit, replies);
        }
        return true;
    }

    /** An answer that cannot be written must not take the others with it. */
    private void send(Visit visit, List<Reply> replies) {
        try {
            mesh.send(visit.from, new Replies(visit.asks.asker(), visit.asks.lane(), replies));
        } catch (RuntimeException unwritable) {
            if (replies.size() == 1) {
                mishaps.survive(Mishaps.Work.QUESTION, unwritable);
            } else {
                replies.forEach(reply -> send(visit, List.of(reply)));
            }
        }
    }

    /** A question that fails gets no answer, so its asker tries other copies. If the shards changed meanwhile, this one may have been dropped under the read, so neither its answer nor its failure counts. */
    @SuppressWarnings("ReferenceEquality") // Each change makes a new set.
    private @Nullable Object answer(Questions.Ask ask) {
        var whole = copies.whole();
        if (!whole.get(ask.shard())) {
            return null;
        }
        try {
            var answer = ask.kind().handler().answer(ask.shard(), ask.question());
            return copies.whole() == whole ? answer : null;
        } catch (Erased _) {
            return null; // The check has its verdict by now, and a query will be told to try again.
        } catch (RuntimeException | StackOverflowError failure) {
            if (copies.whole() == whole) {
                mishaps.survive(Mishaps.Work.QUESTION, failure);
            }
            return null;
        }
    }
}
