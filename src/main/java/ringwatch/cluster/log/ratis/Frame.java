package ringwatch.cluster.log.ratis;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.wire.Codec;
import ringwatch.cluster.log.ReplicatedLog;

/**
 * A message on a connection: its length, the call's number, the message, and any entries, each of those after a length
 * of its own. Entries are copied once on the way out and once on the way in.
 *
 * @param call pairs an answer with its call, or is {@link #NO_CALL}
 */
record Frame(long call, Message message, List<LogEntryProto> entries) {
    static final long NO_CALL = 0;

    private static final Codec<Message> MESSAGE = Codec.of(Message.class);
    private static final int MAX_BYTES = 2 * ReplicatedLog.MAX_ENTRY_BYTES;

    Frame(long call, Message message) {
        this(call, message, List.of());
    }

    ByteBuf encode(ByteBufAllocator allocator) {
        var head = MESSAGE.encode(message);
        int length = Long.BYTES + Integer.BYTES + head.length;
        for (var entry : entries) {
            length += Integer.BYTES + entry.getSerializedSize();
        }
        var out = allocator.ioBuffer(Integer.BYTES + length);
        out.writeInt(length).writeLong(call).writeInt(head.length).writeBytes(head);
        entries.forEach(entry -> write(entry, out));
        return out;
    }

    private static void write(LogEntryProto entry, ByteBuf out) {
        int size = entry.getSerializedSize();
        int start = out.writeInt(size).writerIndex();
        try {
            var bytes = CodedOutputStream.newInstance(out.nioBuffer(start, size));
            entry.writeTo(bytes);
            bytes.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        out.writerIndex(start + size);
    }

    static final class Decoder extends LengthFieldBasedFrameDecoder {
        Decoder() {
            super(MAX_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
        }

        @Override
        protected @Nullable Frame decode(ChannelHandlerContext context, ByteBuf received) throws Exception {
            if (!(super.decode(context, received) instanceof ByteBuf in)) {
                return null;
            }
            try {
                long call = in.readLong();
                var message = MESSAGE.decode(ByteBufUtil.getBytes(in.readSlice(in.readInt())));
                var entries = new ArrayList<LogEntryProto>();
                while (in.isReadable()) {
                    entries.add(
                            LogEntryProto.parseFrom(in.readSlice(in.readInt()).nioBuffer()));
                }
                return new Frame(call, message, entries);
            } finally {
                in.release();
            }
        }
    }
}
