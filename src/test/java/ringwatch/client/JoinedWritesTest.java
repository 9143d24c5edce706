package ringwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JoinedWritesTest {
    private final EmbeddedChannel channel = new EmbeddedChannel(new JoinedWrites());
    private final Random random = new Random(1);
    private final ByteArrayOutputStream written = new ByteArrayOutputStream();
    private final List<ByteBuf> pieces = new ArrayList<>();

    @Test
    void smallWritesLeaveAsOneAndSucceedOnlyThen() {
        var writes = IntStream.of(9, 12, 9, 150).mapToObj(this::write).toList();
        assertThat(writes).noneMatch(ChannelFuture::isDone);

        channel.flush();

        assertThat(channel.outboundMessages()).hasSize(1);
        assertThat(writes).allMatch(ChannelFuture::isSuccess);
    }

    @Test
    void writesOfAnySizeKeepTheirOrderAndAreReleased() {
        var writes = IntStream.range(0, 2000)
                .map(_ -> random.nextInt(random.nextInt(20) == 0 ? 2 * JoinedWrites.MOST_BYTES : 200))
                .mapToObj(this::write)
                .toList();
        channel.flush();

        var sent = new ByteArrayOutputStream();
        for (ByteBuf next = channel.readOutbound(); next != null; next = channel.readOutbound()) {
            sent.writeBytes(ByteBufUtil.getBytes(next));
            next.release();
        }
        assertThat(sent.toByteArray()).isEqualTo(written.toByteArray());
        assertThat(writes).allMatch(ChannelFuture::isSuccess);
        assertThat(pieces).filteredOn(piece -> piece.capacity() > 0).allMatch(piece -> piece.refCnt() == 0);
    }

    @Test
    void whatIsUnsentFailsWhenTheChannelCloses() {
        var writes = IntStream.of(9, 12).mapToObj(this::write).toList();

        channel.close().syncUninterruptibly();

        assertThat(writes).allMatch(write -> write.cause() != null);
    }

    private ChannelFuture write(int length) {
        var bytes = new byte[length];
        random.nextBytes(bytes);
        written.writeBytes(bytes);
        pieces.add(Unpooled.wrappedBuffer(bytes));
        return channel.write(pieces.getLast());
    }
}
