package ringwatch.cluster;

import java.util.List;
import ringwatch.model.Member;

/**
 * Carries frames between nodes. Frames to one node keep their order, but any may be lost: when the node is away, or
 * too much already waits for it.
 */
public interface Transport {
    int MAX_FRAME_BYTES = 64 << 20;

    /** Gets frames on any thread, and must not block. */
    interface Receiver {
        void receive(int from, byte[] frame);
    }

    void listen(Receiver receiver);

    /** States who the nodes are. Called before the first send, and again when they change. */
    void meet(List<Member> members);

    /** From any thread, to another node. Never blocks. */
    void send(int to, byte[] frame);
}
