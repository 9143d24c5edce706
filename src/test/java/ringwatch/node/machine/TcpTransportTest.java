package ringwatch.node.machine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.ZoneOffset.UTC;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.model.Member;
import ringwatch.base.net.TestNames;
import ringwatch.base.wire.Codec;
import ringwatch.base.wire.Formats;
import ringwatch.cluster.mesh.Transport.Way;
import ringwatch.tools.cli.FreePorts;

@Timeout(30)
class TcpTransportTest {
    private static final UUID CLUSTER = new UUID(0, 1);

    private final FreePorts ports;
    private final Member lower;
    private final Member higher;

    TcpTransportTest() throws IOException {
        ports = new FreePorts(3);
        lower = member(0, 0);
        higher = member(1, 1);
    }

    @AfterEach
    void releasePorts() throws IOException {
        ports.close();
    }

    /** A node listens long before it has read its ledger, and the others call it all that time. */
    @Test
    void answersOnAConnectionThatCameBeforeItKnewTheCaller() throws InterruptedException {
        try (var caller = new TcpTransport(CLUSTER, lower, Optional.empty());
                var starting = new TcpTransport(CLUSTER, higher, Optional.empty())) {
            caller.meet(List.of(higher));
            assertThat(reaches(caller, higher, starting)).isTrue();

            // Nobody listens at this address, so no other connection can carry the answer.
            starting.meet(List.of(member(0, 2)));

            assertThat(reaches(starting, lower, caller)).isTrue();
        }
    }

    /** Nobody listens where the one calls the other, as if a firewall stood there. The other sends only on the main line. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void everyWayLeadsToANodeThatCanCallButNotBeCalled(boolean isLowerWalled) throws InterruptedException {
        var walled = isLowerWalled ? lower : higher;
        var open = isLowerWalled ? higher : lower;
        var heard = ConcurrentHashMap.<Way>newKeySet();
        try (var inside = new TcpTransport(CLUSTER, walled, Optional.empty());
                var outside = new TcpTransport(CLUSTER, open, Optional.empty())) {
            inside.meet(List.of(open));
            outside.meet(List.of(member(walled.id(), 2)));
            inside.listen(
                    (_, frame) -> heard.add(Way.valueOf(new String(frame, 0, frame.length - Integer.BYTES, UTF_8))));

            for (int tries = 0; tries < 2000 && heard.size() < Way.values().length; tries++) {
                inside.send(open.id(), new byte[1]);
                for (var way : Way.values()) {
                    outside.send(walled.id(), (way + "held").getBytes(UTF_8), way);
                }
                Thread.sleep(10);
            }

            assertThat(heard).containsExactlyInAnyOrder(Way.values());
        }
    }

    @Test
    void twoNodesFindEachOtherAgainWhicheverRestarts() throws InterruptedException {
        for (var staying : List.of(lower, higher)) {
            var restarting = staying.equals(lower) ? higher : lower;
            try (var stays = new TcpTransport(CLUSTER, staying, Optional.empty())) {
                stays.meet(List.of(restarting));
                for (int start = 0; start < 3; start++) {
                    try (var restarts = new TcpTransport(CLUSTER, restarting, Optional.empty())) {
                        restarts.meet(List.of(staying));
                        assertThat(reaches(restarts, staying, stays)).isTrue();
                        assertThat(reaches(stays, restarting, restarts)).isTrue();
                    }
                }
            }
        }
    }

    @Test
    void aNameServerThatDoesNotAnswerHoldsUpNoOtherNode() throws InterruptedException {
        try (var name = new TestNames.Name();
                var sender = new TcpTransport(CLUSTER, lower, Optional.empty());
                var receiver = new TcpTransport(CLUSTER, higher, Optional.empty())) {
            sender.meet(List.of(higher, new Member(2, name.host, member(2, 2).port(), true)));

            sender.send(2, new byte[1], Way.AT_ONCE);

            boolean isReached = reaches(sender, higher, receiver);
            name.fail();
            assertThat(isReached).isTrue();
        }
    }

    /** The receiver here blocks, as a real one must not, to stand for a line that a huge frame keeps busy. */
    @Test
    void aLineThatIsStuckHoldsUpNoOther() throws InterruptedException {
        var gate = new Semaphore(0);
        var heard = new LinkedBlockingQueue<Way>();
        try (var sender = new TcpTransport(CLUSTER, lower, Optional.empty());
                var receiver = new TcpTransport(CLUSTER, higher, Optional.empty())) {
            sender.meet(List.of(higher));
            var stuck = new AtomicBoolean();
            receiver.listen((_, frame) -> {
                var way = Way.valueOf(new String(frame, UTF_8).strip());
                heard.add(way);
                if (stuck.get() && (way == Way.BACKGROUND || way == Way.LARGE)) {
                    gate.acquireUninterruptibly();
                }
            });
            for (boolean sticks : List.of(false, true)) {
                stuck.set(sticks);
                for (var way : List.of(Way.BACKGROUND, Way.LARGE, Way.NEXT_PACKET, Way.AT_ONCE)) {
                    sender.send(higher.id(), (way + " ".repeat(1 << 20)).getBytes(UTF_8), way);
                    assertThat(heard.take()).isEqualTo(way);
                }
            }
            gate.release(2);
        }
    }

    @Test
    void aBusyLinkKeepsTheOrderAndSendsAtMostTwoPacketsATick() throws InterruptedException {
        var heard = new LinkedBlockingQueue<Integer>();
        try (var sender = new TcpTransport(CLUSTER, lower, Optional.empty());
                var receiver = new TcpTransport(CLUSTER, higher, Optional.empty())) {
            sender.meet(List.of(higher));
            receiver.listen((_, frame) -> heard.add(ByteBuffer.wrap(frame).getInt()));
            long start = System.nanoTime();
            for (int i = 0; i < 2000; i++) {
                sender.send(higher.id(), ByteBuffer.allocate(4).putInt(i).array());
                LockSupport.parkNanos(50_000);
            }
            for (int i = 0; i < 2000; i++) {
                assertThat(heard.take()).isEqualTo(i);
            }
            long ticks = 2 + (System.nanoTime() - start) / MILLISECONDS.toNanos(3);

            assertThat(sender.counts().packets()).isLessThanOrEqualTo(2 * ticks);
        }
    }

    @Test
    void framesThatGoAlongShareAPacketAndNeverWaitForGood() throws InterruptedException {
        var heard = new LinkedBlockingQueue<Byte>();
        try (var sender = new TcpTransport(CLUSTER, lower, Optional.empty());
                var receiver = new TcpTransport(CLUSTER, higher, Optional.empty())) {
            sender.meet(List.of(higher));
            receiver.listen((_, frame) -> heard.add(frame[0]));
            long start = System.nanoTime();
            for (byte i = 0; i < 100; i++) {
                sender.send(higher.id(), new byte[] {i}, i % 20 == 0 ? Way.AT_ONCE : Way.ALONG);
                LockSupport.parkNanos(200_000);
            }
            for (byte i = 0; i < 100; i++) {
                assertThat(heard.take()).isEqualTo(i);
            }
            long waits = (System.nanoTime() - start) / MILLISECONDS.toNanos(10);

            assertThat(sender.counts().packets()).isLessThanOrEqualTo(1 + 5 + waits);
        }
    }

    @Test
    void openFramesKeepTheirPlaceAndAnEmptyOneIsLeftOut() throws InterruptedException {
        var heard = new LinkedBlockingQueue<Byte>();
        try (var sender = new TcpTransport(CLUSTER, lower, Optional.empty());
                var receiver = new TcpTransport(CLUSTER, higher, Optional.empty())) {
            sender.meet(List.of(higher));
            receiver.listen((_, frame) -> heard.add(frame[0]));

            sender.sendOpen(higher.id(), () -> new byte[0]);
            sender.sendOpen(higher.id(), () -> new byte[] {1, 0, 0, 0, 0});
            sender.send(higher.id(), new byte[] {2, 0, 0, 0, 0}, Way.URGENT_QUESTION);

            assertThat(List.of(heard.take(), heard.take())).containsExactly((byte) 1, (byte) 2);
        }
    }

    @Test
    void aQuestionLearnsHowLongItWaitedForItsPacket() throws InterruptedException {
        var heard = new LinkedBlockingQueue<Integer>();
        try (var sender = new TcpTransport(CLUSTER, lower, Optional.empty());
                var receiver = new TcpTransport(CLUSTER, higher, Optional.empty())) {
            sender.meet(List.of(higher));
            receiver.listen((_, frame) -> heard.add(new Input(frame).readInt()));
            var frame = new Output(Integer.BYTES);
            frame.writeInt(1_000_000);
            var heldMicros = new ArrayList<Integer>();
            for (int i = 0; i < 20; i++) {
                sender.send(higher.id(), frame.toBytes(), Way.QUESTION);
                heldMicros.add(heard.take() - 1_000_000);
            }

            assertThat(heldMicros)
                    .allMatch(micros -> micros >= 0 && micros <= 16_000)
                    .anyMatch(micros -> micros > 0);
        }
    }

    /** A connection changes threads just after its handshake, with frames on their way. */
    @Test
    void withTlsEveryWayCarriesAllItsFramesInOrderAndAnswersComeBack(@TempDir Path dir) throws InterruptedException {
        var folder = new ClusterFolder(dir);
        folder.create(new Blueprint(
                Blueprint.loopbackHosts(5), 1, true, false, Blueprint.DEFAULT_CURRENCY, UTC, Duration.ofHours(1)));
        for (var way : Way.values()) {
            var echoed = new LinkedBlockingQueue<Integer>();
            try (var sender = new TcpTransport(CLUSTER, lower, folder.credentials(0));
                    var echo = new TcpTransport(CLUSTER, higher, folder.credentials(1))) {
                sender.meet(List.of(higher));
                sender.listen((_, frame) -> echoed.add(ByteBuffer.wrap(frame).getInt()));
                var heard = new LinkedBlockingQueue<byte[]>();
                echo.listen((_, frame) -> heard.add(frame));
                echo.meet(List.of(lower));
                var frames = new ArrayList<byte[]>();
                for (int i = 0; i < 200; i++) {
                    sender.send(
                            higher.id(), ByteBuffer.allocate(10_000).putInt(i).array(), way);
                }
                for (int i = 0; i < 200; i++) {
                    frames.add(heard.take());
                    assertThat(ByteBuffer.wrap(frames.getLast()).getInt()).isEqualTo(i);
                }

                // The first may be lost while the two settle on one connection.
                do {
                    echo.send(lower.id(), frames.getLast(), way);
                } while (echoed.poll(10, MILLISECONDS) == null);
            }
        }
    }

    @Test
    void aNodeThatHasLeftIsHeardNoMore(@TempDir Path dir) throws InterruptedException {
        var folder = new ClusterFolder(dir);
        folder.create(new Blueprint(
                Blueprint.loopbackHosts(5), 1, true, false, Blueprint.DEFAULT_CURRENCY, UTC, Duration.ofHours(1)));
        try (var removed = new TcpTransport(CLUSTER, lower, folder.credentials(0));
                var staying = new TcpTransport(CLUSTER, higher, folder.credentials(1))) {
            staying.meet(List.of(lower, higher));
            staying.meet(List.of(higher));
            staying.shutOut(List.of(lower.id()));

            removed.meet(List.of(higher));

            assertThat(reaches(removed, higher, staying)).isFalse();
        }
    }

    /** The certificate decides, not the id in the hello. A newcomer calls before the others know of it. */
    @Test
    void shuttingOutEndsOpenConnectionsAndKeepsNoOtherNodeOut(@TempDir Path dir) throws InterruptedException {
        var folder = new ClusterFolder(dir);
        folder.create(new Blueprint(
                Blueprint.loopbackHosts(5), 1, true, false, Blueprint.DEFAULT_CURRENCY, UTC, Duration.ofHours(1)));
        try (var disguised = new TcpTransport(CLUSTER, member(3, 0), folder.credentials(0));
                var staying = new TcpTransport(CLUSTER, higher, folder.credentials(1));
                var newcomer = new TcpTransport(CLUSTER, member(4, 2), folder.credentials(4))) {
            disguised.meet(List.of(higher));
            newcomer.meet(List.of(higher));
            assertThat(reaches(disguised, higher, staying)).isTrue();

            staying.shutOut(List.of(0));

            assertThat(reaches(newcomer, higher, staying)).isTrue();
            var senders = ConcurrentHashMap.<Integer>newKeySet();
            staying.listen((from, _) -> senders.add(from));
            for (int i = 0; i < 50; i++) {
                disguised.send(higher.id(), new byte[1]);
                Thread.sleep(10);
            }
            assertThat(senders).doesNotContain(3);
        }
    }

    record HelloOfFormat3(String cluster, int from, int to, int line) {}

    /** That of format 1 ends before the line. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aNodeOfAnEarlierReleaseIsNamedAndNotHeard(int format) throws IOException {
        var whole = Codec.of(HelloOfFormat3.class).encode(new HelloOfFormat3(CLUSTER.toString(), 0, higher.id(), 1));
        var hello = Arrays.copyOf(whole, whole.length - (format == 1 ? 1 : 0));
        var heard = new AtomicBoolean();
        try (var transport = new TcpTransport(CLUSTER, higher, Optional.empty());
                var earlier = new Socket(higher.host(), higher.meshPort())) {
            transport.listen((_, _) -> heard.set(true));
            var frames = ByteBuffer.allocate(hello.length + 9)
                    .putInt(hello.length)
                    .put(hello)
                    .putInt(1);
            earlier.setSoTimeout(20_000);
            earlier.getOutputStream().write(frames.array());

            assertThat(earlier.getInputStream().read()).isEqualTo(-1);
            assertThat(heard).isFalse();
            assertThat(transport.unmet(_ -> true)).startsWith("Node 0 needs format 3 or older");
        }
    }

    @Test
    void aNodeThatCannotWorkInTheFormatInForceIsToldSo() throws InterruptedException {
        try (var old = new TcpTransport(CLUSTER, lower, Optional.empty());
                var raised = new TcpTransport(CLUSTER, higher, Optional.empty())) {
            old.meet(List.of(higher));
            raised.meet(List.of(lower));
            raised.require(Formats.NEWEST + 1);

            for (int tries = 0; tries < 2000 && old.unmet(_ -> true).isEmpty(); tries++) {
                raised.send(lower.id(), new byte[1]);
                Thread.sleep(10);
            }

            assertThat(old.unmet(_ -> true)).contains("Node " + higher.id() + " needs format", "cannot meet");
        }
    }

    private Member member(int id, int place) {
        return new Member(id, "127.0.0.1", ports.base() + place * Blueprint.PORTS_PER_NODE, true);
    }

    private static boolean reaches(TcpTransport from, Member to, TcpTransport at) throws InterruptedException {
        var heard = new Semaphore(0);
        at.listen((_, _) -> heard.release());
        for (int attempt = 0; attempt < 1000; attempt++) {
            from.send(to.id(), new byte[1]);
            if (heard.tryAcquire(10, MILLISECONDS)) {
                return true;
            }
        }
        return false;
    }
}
