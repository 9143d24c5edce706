package ringwatch.cluster.log.ratis;

import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Since;
import ringwatch.base.wire.Formats;

/** All that members of the log say to each other. A byte array is one of Ratis's own messages. */
sealed interface Message {
    /**
     * Opens a connection. It keeps a node of another cluster on the same port from answering, and one with no format in common.
     * It gains no more components, since every release must be able to read it.
     */
    record Hello(
            String cluster,
            int from,
            int to,
            @Since(4) @Nullable Formats formats) implements Message {
        Hello(String cluster, int from, int to) {
            this(cluster, from, to, Formats.WRITTEN);
        }
    }

    /**
     * The entries that follow {@code previous} travel with it. Without any it is a heartbeat, which also finds out whether
     * the logs agree that far. The answer is {@link Holds}, {@link Differs} or {@link Deposed}.
     *
     * @param joining the follower is being caught up for a seat, and must not stand
     */
    record Append(Place previous, Commit commit, boolean joining) implements Message {}

    /**
     * A leader's word on what is committed. Sent alone, it gets no answer.
     *
     * @param index the leader's commit index
     * @param sent the last committed entry that this follower has been sent
     * @param idle no earlier entry is waiting to be committed
     */
    record Commit(long term, long index, Place sent, boolean idle) implements Message {}

    /** The logs agree, and this member has synced all through an index. So a later answer makes up for a lost one. */
    record Holds(long through) implements Message {}

    /** The logs do not agree at the previous entry. */
    record Differs(long tryFrom) implements Message {}

    record Deposed(long term) implements Message {}

    /** A request for a vote, and also its answer. */
    record Vote(byte[] bytes) implements Message {}

    /** The leader's trim point, for a follower that lacks that entry. */
    record Install(byte[] bytes) implements Message {}

    /** Asks the leader of a term to hand over. */
    record HandOver(long term, int successor) implements Message {}

    /** The leader hands over: stand for election now. */
    record Stand(Place leadersLast) implements Message {}

    /** Asks for a report, from a member that has first moved to the term {@code fence} if it counts. */
    record Ask(long fence, long incarnation) implements Message {}

    record Reported(GuardReport report) implements Message {}

    /** Asks a member to back the sender, whose log ends at an entry of the term that it would end. */
    record Bid(Place last) implements Message {}

    /** Asks for any answer, to keep a connection ready. Sent unasked, it says that a long message is still arriving. */
    record Ping() implements Message {}

    /** Asks which incarnation of a node is running. */
    record RollCall() implements Message {}

    record Present(long incarnation) implements Message {}

    record Answer(boolean yes) implements Message {}

    /** The answer to any call that was not carried out. */
    record Refused(String why) implements Message {}

    /** A request for another member's vote. The answer is that member's. */
    @Since(4)
    record PassOn(byte[] bytes) implements Message {}

    /** Asks for some entries from an index on, to mend a segment with. The caller's log has the entries {@code around} them. */
    @Since(5)
    record Fetch(long firstIndex, List<Place> around) implements Message {}

    /** None if the member has no sound copy of the first. They need not be committed. It {@code agrees} if it has those around them too. */
    @Since(5)
    record Fetched(List<byte[]> entries, boolean agrees) implements Message {}

    /** For a follower's {@link Holders}, with no answer: in the place's term, the sender has synced that term's log through the index. */
    @Since(Synced.FORMAT)
    record Synced(Place through, long incarnation) implements Message {
        static final int FORMAT = 7;
    }
}
