package ringwatch.cluster.log.ratis;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * How much of one of Ratis's segment files is sound. After a header come the entries, each a length, that many bytes and
 * a CRC32C of both, and then zeros. Ratis's own reader does not say where it stopped, and sums without the CPU's help.
 *
 * @param torn something other than zeros follows the good bytes
 */
record SegmentContent(List<ByteBuffer> entries, int goodBytes, boolean torn) {
    static final int HEADER_BYTES = SegmentedRaftLogFormat.getHeaderLength();

    static SegmentContent of(byte[] file) {
        List<ByteBuffer> entries = List.of();
        int end = 0;
        if (file.length >= HEADER_BYTES
                && ByteBuffer.wrap(file, 0, HEADER_BYTES).equals(SegmentedRaftLogFormat.getHeaderBytebuffer())) {
            entries = entriesFrom(file, HEADER_BYTES);
            end = entries.isEmpty() ? HEADER_BYTES : endOf(entries.getLast());
        }
        return new SegmentContent(
                entries, end, IntStream.range(end, file.length).anyMatch(at -> file[at] != 0));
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

    static @Nullable ByteBuffer firstEntry(byte[] file) {
        return file.length < HEADER_BYTES ? null : entryAt(file, HEADER_BYTES);
    }

    /** The sound entry that a closed file ends with, whatever lies before it. */
    static @Nullable ByteBuffer lastEntry(byte[] file) {
        for (int length = 1; length < file.length; length++) {
            int start = file.length - Integer.BYTES - length - CodedOutputStream.computeUInt32SizeNoTag(length);
            var entry = start >= 0 && lengthAt(file, start) == length ? entryAt(file, start) : null;
            if (entry != null) {
                return entry;
            }
        }
        return null;
    }

    private static int lengthAt(byte[] file, int start) {
        try {
            return CodedInputStream.newInstance(file, start, file.length - start)
                    .readRawVarint32();
        } catch (IOException malformed) {
            return -1;
        }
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
