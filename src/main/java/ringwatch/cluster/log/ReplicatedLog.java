package ringwatch.cluster.log;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import ringwatch.base.config.Sites;
import ringwatch.base.model.Member;

/**
 * One node's view of the log. Every node has one, and it is idle on a node without a seat. Entries are opaque. Any
 * thread may call, and only {@link #read} and {@link #storedBytes} may wait for a disk.
 */
public interface ReplicatedLog {
    int NOBODY = -1;

    int MAX_ENTRY_BYTES = 4 << 20;

    /** Whoever lacks more entries than this is <em>far behind</em>, and catches up apart from the live traffic. Under load that is 0.3 to 0.4 s. */
    int FAR_ENTRIES = 100;

    /** A committed entry. Indexes rise from 1, with gaps where the log keeps entries of its own. */
    record Entry(long index, long term, byte[] bytes) {}

    /**
     * Where this node stands.
     *
     * @param leader the node that is believed to lead, or {@link #NOBODY}. This node itself only once it can append
     * @param seated this node believes that it is one of the members
     * @param counts it has passed the guard against old disks and has caught up, so it counts toward a commit
     * @param waitingFor the members that the guard has yet to hear from
     */
    record State(long term, int leader, boolean seated, boolean counts, List<Integer> waitingFor) {
        public boolean isJoining() {
            return seated && !counts;
        }
    }

    /** The result of a read. */
    sealed interface Span {}

    /**
     * Every committed entry above the index asked for, through {@code through}. That is the index asked for if this node has nothing newer.
     *
     * @param previousTerm the log's term at the index asked for, or {@link #UNKNOWN_TERM}
     */
    record Entries(List<Entry> entries, long through, long previousTerm) implements Span {
        public static final long UNKNOWN_TERM = 0;

        public Entries(List<Entry> entries, long through) {
            this(entries, through, UNKNOWN_TERM);
        }
    }

    /** This member no longer holds the entries that come next. */
    record Trimmed() implements Span {}

    /** Sets who is told, on any thread, when more is committed or the state changes. It must not block. */
    void onChange(Runnable listener);

    State state();

    /** Who holds the seats by the last commit that this member has: both sets during a move, and none if it knows of no commit. */
    List<Integer> seats();

    /** Proposes an entry, if this node leads. Proposals keep their order, but any may be lost: only a read tells. */
    void append(byte[] entry);

    /** Reads committed entries: about {@code maxBytes} of them, and at least one if there is one. */
    Span read(long afterIndex, int maxBytes);

    /** Sets who is told, on any thread, that there may be a {@link #pending} entry. It must not block. */
    default void onPending(Runnable listener) {}

    /** What {@link #read} will give after the last commit, if the next entry is here already and is not lost. Nothing may act on it. */
    default Optional<Entries> pending() {
        return Optional.empty();
    }

    /** How far this member could be read. */
    long committed();

    /** Lets this member forget the entries through a committed index. It may keep more. */
    void trim(long throughIndex);

    /**
     * States which nodes should hold the seats, up to six. Every node calls it once it has caught up after a start, and then
     * whenever that changes or a term begins. A node that is named gets ready to join; the leader moves the seats, by steps that the sites allow.
     * It keeps four at least, whoever is named, so a commit always takes three disks.
     *
     * @param term of the last entry that the node has applied. A leader moves nothing on the word of an earlier term
     */
    void seat(long term, List<Member> seats, Sites sites);

    /**
     * Tells of an entry that this node has applied, and of the cluster's nodes as of that entry. From then on it helps form no log
     * that ends below it. Every node calls it at its start, with its checkpoint's entry, and takes no part in the log before.
     * A log that keeps nothing on disk has no use for it.
     */
    default void remember(long term, long index, List<Member> nodes) {}

    /** Rises for as long as this member's own disk takes what is committed. Only its changes mean anything. */
    default OptionalLong progress() {
        return OptionalLong.empty();
    }

    /** What this member's entries take on disk, and a trim can give back. */
    default long storedBytes() {
        return 0;
    }

    /** Whether a restart would lose nothing that {@link #remember} was told. */
    default boolean hasRemembered() {
        return true;
    }

    /** These nodes have left, so their certificates count no more. A log without certificates has no use for it. */
    default void shutOut(List<Integer> left) {}

    /** Asks the leader, on this node or another, to pass the lead to a member. Only the state tells whether it did. */
    void handOver(int successor);

    /** If this node leads, passes the lead to any other member. */
    default void handOver() {
        handOver(NOBODY);
    }

    /** How long entries have lately waited for this member's disk. A few milliseconds may count as none. */
    long diskLagNanos();

    /** Whether all nodes take turns on too few cores. Each is then slow by turns, and none would be a quicker leader. */
    default boolean sharesScarceCores() {
        return false;
    }

    /** An operator's word that a member's disk is gone for good, so that the guard stops waiting for it. */
    void declareLost(int node);

    /** Whether the guard still holds this member back, and lacks that word on the node. */
    default boolean mayWaitFor(int node) {
        return state().waitingFor().contains(node);
    }
}
