package ringwatch.cluster.log.ratis;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import ringwatch.base.files.Unreadable;

/**
 * Makes a member's files fit for Ratis to open. A rotten segment is fetched from the others, since the rest of this log may hold the
 * last copy of some entries. Only if that fails is the log set aside. Owned by the keeper's thread.
 */
final class LogRepair {
    private final Context context;
    private final MemberLinks peers;
    private @Nullable SegmentFetch fetch;

    LogRepair(Context context, MemberLinks peers) {
        this.context = context;
        this.peers = peers;
    }

    /** Returns whether the files are fit. */
    boolean step() throws IOException {
        var begun = fetch;
        if (begun != null && !begun.step(context.knownNodes())) {
            return false;
        }
        fetch = null;
        try {
            if (begun != null) {
                begun.store();
            }
            Inspection.run(context.folder(), context.knownNodes());
        } catch (Inspection.Damage | Unreadable damage) {
            if (damage instanceof Segment.Rot rot && (begun == null || !begun.segment.equals(rot.segment))) {
                fetch = fetchOf(rot);
            }
            if (fetch == null) {
                context.logger()
                        .error(
                                "The log is damaged: {}. Moved it to {}, and catching up from the other members",
                                damage.getMessage(),
                                context.folder()
                                        .damaged()
                                        .takeFolder(context.folder().group()));
            }
        }
        return fetch == null;
    }

    private @Nullable SegmentFetch fetchOf(Segment.Rot rot) throws IOException {
        var terms = rot.segment.provenTerms(context.folder());
        return SegmentFetch.isPossible(context) && !terms.isEmpty()
                ? new SegmentFetch(context, peers, rot, place -> terms.contains(place.term()))
                : null;
    }
}
