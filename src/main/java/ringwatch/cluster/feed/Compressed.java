package ringwatch.cluster.feed;

import ringwatch.base.wire.WireId;
import ringwatch.base.wire.Zstandard;
import ringwatch.cluster.mesh.Transport;

/**
 * A frame of the feed, over a quarter shorter. A feeder's readers get an entry one after another, so the last waits for the bytes of all.
 * See journal/what-slows-the-log.md.
 */
@WireId(234)
record Compressed(int frameBytes, byte[] bytes) {
    /** Shorter spans lose less, and their packet costs more than their bytes. Entries are this long at 20,000 transfers a second. */
    static final int LEAST_BYTES = 8 << 10;

    /** Compressing takes about as long as it saves in sending to so many. */
    static final int FEWEST_READERS = 4;

    private static final int LEVEL = 2;

    Compressed {
        if (frameBytes < 0 || frameBytes > Transport.MAX_FRAME_BYTES) {
            throw new IllegalArgumentException("No frame has " + frameBytes + " bytes");
        }
    }

    static Compressed of(byte[] frame) {
        return new Compressed(frame.length, Zstandard.compress(frame, LEVEL, 0));
    }

    byte[] frame() {
        return Zstandard.decompress(bytes, 0, frameBytes);
    }
}
