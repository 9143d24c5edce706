package ringwatch.node.machine;

import java.util.concurrent.atomic.LongAdder;

/** What a transport has sent. A packet is one write to a socket, which the kernel may cut up. */
final class SentCounts {
    final LongAdder packets = new LongAdder();
    final LongAdder frames = new LongAdder();
    final LongAdder bytes = new LongAdder();

    void onPacket(int frameCount, int byteCount) {
        packets.increment();
        frames.add(frameCount);
        bytes.add(byteCount);
    }
}
