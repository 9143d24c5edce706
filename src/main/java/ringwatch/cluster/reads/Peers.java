package ringwatch.cluster.reads;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import ringwatch.cluster.mesh.Presence;

/** What one courier knows of the nodes that it asks, and which copy should get a batch. Owned by its router's loop. */
final class Peers {
    static final int NONE = -1;

    static final class Peer {
        /** It let a message pass its hedge delay in silence, or said that it is behind, and has not done better since. */
        boolean stalled;

        /** Messages without a reply. */
        int open;

        /** The latest message that it replied to, and when. */
        long repliedId;

        long repliedNanos;
        long queueDelayNanos;
    }

    /** From best to worst. */
    enum Standing {
        READY,
        /** Nodes ask each other in order to get ready. */
        NOT_READY,
        STALLED,
        SILENT
    }

    private final Presence presence;
    private final Question.Lane lane;
    private final List<Peer> peers = new ArrayList<>();
    private final Routes routes;

    Peers(Presence presence, Routes routes, Question.Lane lane) {
        this.routes = routes;
        this.presence = presence;
        this.lane = lane;
    }

    Peer get(int node) {
        while (peers.size() <= node) {
            peers.add(new Peer());
        }
        return peers.get(node);
    }

    Standing standing(int node) {
        if (presence.isSilent(node)) {
            return Standing.SILENT;
        } else if (presence.onlyKeepsLog(node)) {
            // A copy that is lent to it answers only rebuilds and backups, and should be the last to.
            return lane == Question.Lane.BACKGROUND ? Standing.STALLED : Standing.SILENT;
        } else if (get(node).stalled) {
            return Standing.STALLED;
        }
        return presence.isUp(node) ? Standing.READY : Standing.NOT_READY;
    }

    /** For a check's first try: by the {@link Routes}, among the built copies that are ready. */
    int steered(QuestionBatch batch, long now) {
        int[] copies = batch.group.copies();
        int home = copies[0];
        int other = NONE;
        for (int i = 1; i < batch.group.built(); i++) {
            int node = copies[i];
            if (isAtHand(node, now)
                    && (other == NONE || routes.costWithTollNanos(node) < routes.costWithTollNanos(other))) {
                other = node;
            }
        }
        boolean homeIsAtHand = isAtHand(home, now);
        if (other == NONE) {
            return best(batch);
        }
        return !homeIsAtHand || routes.leaves(batch.group.number(), home, other, now) ? other : home;
    }

    /** Of the copies that neither hold the batch nor have handed it back, or {@link #NONE}. Home wins among equals. */
    int best(QuestionBatch batch) {
        return best(batch, routes::costNanos);
    }

    /** The same for long streams of work, which are shared among the copies when home cannot take them. */
    int leastBusy(QuestionBatch batch) {
        return best(batch, node -> get(node).open);
    }

    /** The best copy, or while that holds a full window, a built and ready one that does not. So the copies share a wide read. */
    int withRoom(QuestionBatch batch, int window) {
        int chosen = best(batch);
        for (int i = 0; i < batch.group.built() && get(chosen).open >= window; i++) {
            int node = batch.group.copies()[i];
            if (standing(node) == Standing.READY) {
                chosen = node;
            }
        }
        return chosen;
    }

    private boolean isAtHand(int node, long now) {
        if (!presence.isUp(node)) {
            routes.onAbsent(node, now);
        }
        return standing(node) == Standing.READY && !routes.isReturning(node, now);
    }

    private int best(QuestionBatch batch, IntToDoubleFunction cost) {
        int[] copies = batch.group.copies();
        int best = NONE;
        for (int i = 0; i < copies.length; i++) {
            int node = copies[i];
            if ((batch.handedBack & 1 << i) != 0 || batch.heldBy.contains(node)) {
                continue;
            }
            int order = best == NONE ? -1 : standing(node).compareTo(standing(best));
            boolean mayOvertake = best != copies[0] && i < batch.group.built();
            if (order < 0 || (order == 0 && mayOvertake && cost.applyAsDouble(node) < cost.applyAsDouble(best))) {
                best = node;
            }
        }
        return best;
    }
}
