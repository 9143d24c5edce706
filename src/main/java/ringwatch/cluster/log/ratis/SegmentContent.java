package ringwatch.cluster.log.ratis;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * How much of one of Ratis's segment files is sound. After a header come the entries, each a length, that many bytes and
 * a CRC32C of both, and then zeros. Ratis's own reader does not say where it stopped, and sums without the CPU's help.
 *
 * @param torn something other than zeros follows the good bytes
 */
record SegmentContent(List<ByteBuffer> entries, int goodBytes, boolean torn) {
    static final int HEADER_BYTES = SegmentedRaftLogFormat.getHeaderLength();

    private static final int MOST_LENGTH_BYTES = 4;
    private static final int TERM_TAG = LogEntryProto.TERM_FIELD_NUMBER << 3;
    private static final int INDEX_TAG = LogEntryProto.INDEX_FIELD_NUMBER << 3;

    static SegmentContent of(byte[] file) {
        List<ByteBuffer> entries = List.of();
        int end = 0;
        if (file.length >= HEADER_BYTES
                && ByteBuffer.wrap(file, 0, HEADER_BYTES).equals(SegmentedRaftLogFormat.getHeaderBytebuffer())) {
            entries = entriesFrom(file, HEADER_BYTES);
            end = entries.isEmpty() ? HEADER_BYTES : endOf(entries.getLast());
        }
        return new SegmentContent(entries, end, !isBlankFrom(file, end));
    }

    /** Up to the first that is not sound. */
    static List<ByteBuffer> entriesFrom(byte[] bytes, int start) {
        var entries = new ArrayList<ByteBuffer>();
        for (var entry = entryAt(bytes, start); entry != null; entry = entryAt(bytes, endOf(entry))) {
            entries.add(entry);
        }
        return entries;
    }

    static int endOf(ByteBuffer entry) {
        return entry.limit() + Integer.BYTES;
    }

    /** The sound entries that a file ends with, after the last damage from an offset on. */
    static List<ByteBuffer> tail(byte[] file, int from, LongPredicate isItsIndex) {
        for (int start = from; start < file.length; start++) {
            if (beginsAnEntry(file, start, isItsIndex)) {
                var entries = entriesFrom(file, start);
                int end = entries.isEmpty() ? start + 1 : endOf(entries.getLast());
                if (isBlankFrom(file, end)) {
                    return entries;
                }
                start = end - 1;
            }
        }
        return List.of();
    }

    /** After the length come the term and the index. A checksum at every offset would take hours. */
    private static boolean beginsAnEntry(byte[] file, int start, LongPredicate isItsIndex) {
        int body = start + 1;
        while (body < Math.min(file.length, start + MOST_LENGTH_BYTES) && file[body - 1] < 0) {
            body++;
        }
        if (body >= file.length || file[body] != TERM_TAG) {
            return false;
        }
        try {
            var in = CodedInputStream.newInstance(file, body + 1, file.length - body - 1);
            return in.readRawVarint64() > 0 && in.readRawByte() == INDEX_TAG && isItsIndex.test(in.readRawVarint64());
        } catch (IOException malformed) {
            return false;
        }
    }

    private static boolean isBlankFrom(byte[] file, int start) {
        return IntStream.range(start, file.length).allMatch(at -> file[at] == 0);
    }

    static byte[] encode(List<LogEntryProto> entries) throws IOException {
        var file = new ByteArrayOutputStream();
        Channels.newChannel(file).write(SegmentedRaftLogFormat.getHeaderBytebuffer());
        for (var entry : entries) {
            var checksum = new CRC32C();
            entry.writeDelimitedTo(new CheckedOutputStream(file, checksum));
            new DataOutputStream(file).writeInt((int) checksum.getValue());
        }
        return file.toByteArray();
    }

    /** The bytes between the length and the checksum, or null if no sound entry starts there. */
    private static @Nullable ByteBuffer entryAt(byte[] file, int start) {
        try {
            var in = CodedInputStream.newInstance(file, start, file.length - start);
            int length = in.readRawVarint32();
            int body = start + in.getTotalBytesRead();
            in.skipRawBytes(length);
            var checksum = new CRC32C();
            checksum.update(file, start, in.getTotalBytesRead());
            boolean sound = Integer.reverseBytes(in.readFixed32()) == (int) checksum.getValue();
            return sound ? ByteBuffer.wrap(file, body, length) : null;
        } catch (IOException cutShort) {
            return null;
        }
    }
}
