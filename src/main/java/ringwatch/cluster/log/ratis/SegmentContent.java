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
import org.jspecify.annotations.Nullable;

/**
 * How much of one of Ratis's segment files is sound. After a header come the entries, each a length, that many bytes and
 * a CRC32C of both, and then zeros. Ratis's own reader does not say where it stopped, and sums without the CPU's help.
 *
 * @param torn something other than zeros follows the good bytes
 */
record SegmentContent(List<ByteBuffer> entries, int goodBytes, boolean torn) {
    static SegmentContent of(byte[] file) {
        int header = SegmentedRaftLogFormat.getHeaderLength();
        var entries = new ArrayList<ByteBuffer>();
        int end = 0;
        if (file.length >= header
                && ByteBuffer.wrap(file, 0, header).equals(SegmentedRaftLogFormat.getHeaderBytebuffer())) {
            end = header;
            for (ByteBuffer entry; (entry = entryAt(file, end)) != null; end = entry.limit() + Integer.BYTES) {
                entries.add(entry);
            }
        }
        return new SegmentContent(
                entries, end, IntStream.range(end, file.length).anyMatch(at -> file[at] != 0));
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
