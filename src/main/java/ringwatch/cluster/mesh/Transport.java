package ringwatch.cluster.mesh;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import ringwatch.base.model.Member;

/**
 * Carries frames between nodes. Those on one connection keep their order, but any may be lost: when the node is away, or
 * too much already waits for it.
 */
public interface Transport {
    int MAX_FRAME_BYTES = 64 << 20;

    /** How a frame travels. The first three share a connection, as do the next two, and each of the last two has its own. */
    enum Way {
        /** For a sender that has gathered a batch by its own clock. It takes along all that waits for the next packet. */
        AT_ONCE,
        /** A link rests for 4 to 12 ms after each packet. One that has rested sends within a tick. */
        NEXT_PACKET,
        /** In a packet that leaves for another frame's sake, or by itself if none does for 10 ms. */
        ALONG,
        /**
         * As {@link #NEXT_PACKET}, for checks' questions and their answers. The frame ends with a little-endian {@code int}, to which
         * the transport may add the microseconds that it held the frame.
         */
        QUESTION,
        /** The same, but at once, unless the link sends so many packets that it must wait for a tick. */
        URGENT_QUESTION,
        /** For a large frame that someone waits for, so that small ones do not stand behind it. */
        LARGE,
        /** For work that nobody waits for. */
        BACKGROUND
    }

    /** Gets frames on any thread, and must not block. */
    interface Receiver {
        void receive(int from, byte[] frame);

        /** From any thread: names the kind of a frame that this node sends, for the counts of what they cost. */
        default String kindOf(byte[] frame) {
            return "unknown";
        }
    }

    void listen(Receiver receiver);

    /** States who the nodes are. Called before the first send, and again when they change. */
    void meet(List<Member> members);

    /** These nodes have left, so their certificates count no more. A transport without certificates has no use for it. */
    default void shutOut(List<Integer> left) {}

    /** Says, for people, which of these nodes run a release that cannot meet this one. Empty if none does. */
    default String unmet(IntPredicate nodes) {
        return "";
    }

    /** From any thread, to another node. Never blocks. */
    void send(int to, byte[] frame);

    /** The same, for a transport that has several ways. */
    default void send(int to, byte[] frame, Way way) {
        send(to, frame);
    }

    /**
     * As {@link Way#QUESTION}, for a frame that is made only as its packet leaves, so that its sender can add to it until then. Any thread may
     * call the supplier, once. An empty frame is not sent.
     */
    default void sendOpen(int to, Supplier<byte[]> frame) {
        var made = frame.get();
        if (made.length > 0) {
            send(to, made, Way.QUESTION);
        }
    }
}
