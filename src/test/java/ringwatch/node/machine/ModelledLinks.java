package ringwatch.node.machine;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Member;
import ringwatch.cluster.mesh.Transport;
import ringwatch.node.machine.Turns.Haste;

/** A node's links for questions, with the real {@link Turns}. Packets pass a tunnel on the cores of both {@link ModelledMachine}s. */
final class ModelledLinks implements Transport {
    private static final long WIRE_NANOS = Nanos.micros(600);

    /** Other frames cost nothing here, and take as long as a broadcast. */
    private static final long OTHER_FRAME_NANOS = Nanos.millis(10);

    private static final double SEND_MICROS = 25;
    private static final double RECEIVE_MICROS = 18;
    private static final double TUNNEL_MICROS = 45;

    /** At each end, for all that routes and tracks a message or its reply. */
    private static final double FRAME_MICROS = 6;

    final Loop sockets;
    long packets;

    private final int self;
    private final Loop clock;
    private final ModelledMachine machine;
    private final Loop tunnelOut;
    private final Loop tunnelIn;
    private final IntFunction<ModelledLinks> others;
    private final Map<Integer, Link> links = new HashMap<>();
    private final Set<Link> waiting = new LinkedHashSet<>();
    private Receiver receiver = (_, _) -> {};
    private boolean ticks;

    ModelledLinks(int self, Loop clock, ModelledMachine machine, IntFunction<ModelledLinks> others) {
        this.self = self;
        this.clock = clock;
        this.machine = machine;
        this.others = others;
        sockets = machine.thread();
        tunnelOut = machine.thread();
        tunnelIn = machine.thread();
    }

    @Override
    public void listen(Receiver newReceiver) {
        receiver = newReceiver;
    }

    @Override
    public void meet(List<Member> members) {}

    @Override
    public void send(int to, byte[] frame) {
        clock.after(OTHER_FRAME_NANOS, () -> others.apply(to).receiver.receive(self, frame));
    }

    @Override
    public void send(int to, byte[] frame, Way way) {
        switch (way) {
            case QUESTION -> link(to).add(() -> frame, Haste.NEXT_PACKET);
            case URGENT_QUESTION -> link(to).add(() -> frame, Haste.URGENT);
            default -> send(to, frame);
        }
    }

    @Override
    public void sendOpen(int to, Supplier<byte[]> frame) {
        link(to).add(frame, Haste.NEXT_PACKET);
    }

    /** The running task sends a packet. */
    void emit(Runnable onArrival) {
        machine.spend(SEND_MICROS);
        tunnelOut.execute(() -> {
            machine.spend(TUNNEL_MICROS);
            clock.after(WIRE_NANOS, onArrival);
        });
    }

    /** A packet arrives for a thread. */
    void absorb(Loop thread, Runnable onRead) {
        tunnelIn.execute(() -> {
            machine.spend(TUNNEL_MICROS);
            thread.execute(() -> {
                machine.spend(RECEIVE_MICROS);
                onRead.run();
            });
        });
    }

    private Link link(int to) {
        return links.computeIfAbsent(to, Link::new);
    }

    private void tick() {
        int count = waiting.size();
        waiting.removeIf(link -> !link.onTick(count));
        ticks = !waiting.isEmpty();
        if (ticks) {
            sockets.after(Ticker.TICK_NANOS, this::tick);
        }
    }

    private record Frame(Supplier<byte[]> bytes, long sinceNanos) {}

    private final class Link {
        private final int to;
        private final Turns turns = new Turns(clock.nowNanos());
        private List<Frame> frames = new ArrayList<>();
        private Haste hastiest = Haste.NEXT_PACKET;

        Link(int to) {
            this.to = to;
        }

        void add(Supplier<byte[]> frame, Haste haste) {
            machine.spend(FRAME_MICROS);
            frames.add(new Frame(frame, clock.nowNanos()));
            hastiest = haste == Haste.URGENT ? haste : hastiest;
            if (haste == Haste.URGENT && turns.hasCredit(clock.nowNanos())) {
                sockets.execute(this::flush);
            } else if (waiting.add(this) && !ticks) {
                ticks = true;
                sockets.execute(ModelledLinks.this::tick);
            }
        }

        boolean onTick(int linksWaiting) {
            if (!frames.isEmpty()
                    && turns.isDue(hastiest, frames.getFirst().sinceNanos, clock.nowNanos(), linksWaiting)) {
                flush();
            }
            return !frames.isEmpty();
        }

        private void flush() {
            var packet = frames.stream().map(this::noteHold).toList();
            if (packet.isEmpty()) {
                return;
            }
            frames = new ArrayList<>();
            hastiest = Haste.NEXT_PACKET;

            turns.onSent(clock.nowNanos());
            packets++;
            var other = others.apply(to);
            emit(() -> other.absorb(other.sockets, () -> {
                other.link(self).turns.onHeard();
                other.machine.spend(FRAME_MICROS * packet.size());
                packet.forEach(frame -> other.receiver.receive(self, frame));
            }));
        }

        private byte[] noteHold(Frame frame) {
            var bytes = ByteBuffer.wrap(frame.bytes.get()).order(ByteOrder.LITTLE_ENDIAN);
            int at = bytes.limit() - Integer.BYTES;
            long heldNanos = Math.min(clock.nowNanos() - frame.sinceNanos, Turns.LONGEST_HOLD_NANOS);
            bytes.putInt(at, bytes.getInt(at) + (int) (heldNanos / 1000));
            return bytes.array();
        }
    }
}
