package ringwatch.cluster.mesh;

import com.esotericsoftware.kryo.io.Input;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import ringwatch.base.model.Invariant;
import ringwatch.base.wire.Codec;
import ringwatch.base.wire.Encoder;
import ringwatch.base.wire.Formats;
import ringwatch.base.wire.WireId;

/** Typed messages between nodes. A message to this node itself is handed over as it is. Any may be lost. */
public final class Mesh {
    /** Gets a message on the loop that was named for its kind. */
    public interface Handler<M> {
        void on(int from, M message);
    }

    private record Kind<M>(int tag, String name, Class<M> type, Codec<M> codec, Handler<M> handler) {
        void receive(int from, Input in) {
            handler.on(from, codec.read(in));
        }

        void deliver(int from, Object message) {
            handler.on(from, type.cast(message));
        }

        byte[] frame(Object message, int format) {
            return Encoder.encode(type.cast(message), (out, typed) -> {
                out.writeInt(tag);
                codec.upTo(format).write(out, typed);
            });
        }
    }

    private final int self;
    private final Transport transport;
    private final Map<Class<?>, Kind<?>> byType = new ConcurrentHashMap<>();
    private final Map<Integer, Kind<?>> byTag = new ConcurrentHashMap<>();
    private volatile int format = Formats.WRITTEN.oldest();

    public Mesh(int self, Transport transport) {
        this.self = self;
        this.transport = transport;
    }

    /** What stands for a type on the wire. */
    public static int tagOf(Class<?> type) {
        return Objects.requireNonNull(type.getAnnotation(WireId.class), () -> type + " needs a @WireId")
                .value();
    }

    public int self() {
        return self;
    }

    public <M> void listen(Class<M> type, Executor loop, Handler<M> handler) {
        listen(type, Codec.of(type), (from, message) -> loop.execute(() -> handler.on(from, message)));
    }

    /** The handler runs on the thread that the message arrives on, and must only pass it on. */
    public <M> void listen(Class<M> type, Codec<M> codec, Handler<M> handler) {
        var name = type.getName().substring(type.getPackageName().length() + 1);
        var kind = new Kind<>(tagOf(type), name.replace('$', '.'), type, codec, handler);
        Invariant.check(
                byTag.put(kind.tag, kind) == null,
                "each kind of message has its own @WireId and one listener",
                kind.tag);
        byType.put(type, kind);
    }

    /** Messages leave out their components of any later format, which the receiver may not know. */
    public void writeIn(int formatInForce) {
        format = formatInForce;
    }

    /** For what travels as bytes inside a message. */
    public int format() {
        return format;
    }

    /** Call it once all listeners are set. */
    public void open() {
        transport.listen(new Transport.Receiver() {
            @Override
            public void receive(int from, byte[] frame) {
                Mesh.this.receive(from, frame);
            }

            @Override
            public String kindOf(byte[] frame) {
                var kind = byTag.get(new Input(frame).readInt());
                return kind == null ? Transport.Receiver.super.kindOf(frame) : kind.name;
            }
        });
    }

    /** Gives a frame to its listener. It may have come inside another node's message. */
    public void receive(int from, byte[] frame) {
        var in = new Input(frame);
        var kind = byTag.get(in.readInt());
        if (kind != null) {
            kind.receive(from, in);
        }
    }

    /** In the link's next packet, which leaves at once if the link is idle. */
    public void send(int to, Object message) {
        send(to, message, Transport.Way.NEXT_PACKET);
    }

    /** Encodes a message once, for {@link #sendFrame} to send to several other nodes. */
    public byte[] frame(Object message) {
        return Objects.requireNonNull(byType.get(message.getClass())).frame(message, format);
    }

    public void sendFrame(int to, byte[] frame, Transport.Way way) {
        transport.send(to, frame, way);
    }

    /** See {@link Transport#sendOpen}. It is for another node. */
    public void sendOpenFrame(int to, Supplier<byte[]> frame) {
        transport.sendOpen(to, frame);
    }

    public void send(int to, Object message, Transport.Way way) {
        var _ = sendIfItFits(to, message, way);
    }

    /** Returns false, and sends nothing, if the receiver would refuse so large a frame and close a connection that others use. */
    public boolean sendIfItFits(int to, Object message, Transport.Way way) {
        var kind = Objects.requireNonNull(byType.get(message.getClass()));
        if (to == self) {
            kind.deliver(self, message);
            return true;
        }
        var frame = kind.frame(message, format);
        boolean fits = frame.length <= Transport.MAX_FRAME_BYTES - Integer.BYTES;
        if (fits) {
            transport.send(to, frame, way);
        }
        return fits;
    }
}
