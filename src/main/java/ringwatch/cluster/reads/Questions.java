package ringwatch.cluster.reads;

import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Invariant;
import ringwatch.base.model.Since;
import ringwatch.base.wire.Codec;
import ringwatch.base.wire.Formats;
import ringwatch.base.wire.Weight;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Transport;

/** The kinds of question that nodes answer, and how questions and answers travel. Filled before the node starts. */
public final class Questions implements Answers {
    /** Stands in place of a kind where a slot is empty. */
    private static final int NOTHING = 0;

    /** One kind of question. With no handler, this node only asks it. */
    record Kind(
            int tag,
            Codec<Object> question,
            Codec<Object> answer,
            @Nullable Handler<Object, Object> handler) {}

    /** Names one message. It has the asker's start in it, so that a reply to an earlier start is not taken for its own. */
    record Label(long incarnation, int router, Question.Lane lane, long id, boolean isUrgent) {
        Label urgent() {
            return new Label(incarnation, router, lane, id, true);
        }

        /** For the message and its reply. */
        Transport.Way way() {
            return isUrgent ? Transport.Way.URGENT_QUESTION : lane.way;
        }
    }

    /**
     * Questions or their answers, in numbered slots. An empty slot has no value.
     *
     * @param weights of each value, in the lane of queries. They do not travel, since a reader sees each value's size
     */
    record Slots(
            Kind[] kinds,
            @Nullable Object[] values,
            @Since(7) long @Nullable [] weights) {
        static final Slots NONE = new Slots(new Kind[0], new Object[0], null);

        static Slots empty(Kind[] kinds, int size, Label label) {
            return new Slots(kinds, new Object[size], label.lane == Question.Lane.QUERY ? new long[size] : null);
        }

        int size() {
            return values.length;
        }
    }

    /**
     * Questions to answer once the log's entry at {@code index} is written. With none it is a ping or a reminder.
     *
     * @param isReminder it has the label of an earlier message, and its reply comes after any to that
     * @param needs the shards that must be whole, as {@link java.util.BitSet#toLongArray}
     * @param shards the one to name to each question's handler
     * @param heldMicros how long it has waited for a packet
     */
    @WireId(1)
    record Asks(
            Label label, boolean isReminder, long index, long[] needs, int[] shards, Slots questions, int heldMicros) {
        Asks(Label label, boolean isReminder, long index, long[] needs, int[] shards, Slots questions) {
            this(label, isReminder, index, needs, shards, questions, 0);
        }
    }

    /**
     * @param behind the writer did not reach the index in time, and nothing was answered
     * @param queueDelayNanos of the loop that answered
     * @param strainNanos of its node, which the codec fills in
     * @param answers none if a shard is not whole there, and an empty slot for one that it failed to work out
     * @param heldMicros how long it and its questions have waited for packets
     */
    @WireId(2)
    record Replies(Label label, boolean behind, long queueDelayNanos, long strainNanos, Slots answers, int heldMicros) {
        Replies(Label label, boolean behind, long queueDelayNanos, Slots answers, int heldMicros) {
            this(label, behind, queueDelayNanos, 0, answers, heldMicros);
        }
    }

    private static final Codec<long[]> LONGS = Codec.of(long[].class);
    private static final Question.Lane[] LANES = Question.Lane.values();

    private final IdentityHashMap<Class<?>, Kind> byType = new IdentityHashMap<>();
    private final Int2ObjectOpenHashMap<Kind> byTag = new Int2ObjectOpenHashMap<>();
    private boolean answers = true;

    /** Kinds that are served from now on can be asked of others, and get no answer here. */
    public void answerNoFurtherKinds() {
        answers = false;
    }

    @Override
    @SuppressWarnings("unchecked") // A kind only ever meets questions of the type that it is filed under.
    public <A, Q extends Question<A>> void serve(Class<Q> type, Class<A> answerType, Handler<Q, A> handler) {
        var kind = new Kind(
                Mesh.tagOf(type),
                (Codec<Object>) (Codec<?>) Codec.of(type),
                (Codec<Object>) Codec.of(answerType),
                answers ? (Handler<Object, Object>) (Handler<?, ?>) handler : null);
        // Checks that share a search each serve its questions, in the same way.
        if (byType.putIfAbsent(type, kind) == null) {
            Invariant.check(byTag.put(kind.tag, kind) == null, "each kind of question has its own @WireId", kind.tag);
        }
    }

    Kind kindOf(Question<?> question) {
        return Objects.requireNonNull(byType.get(question.getClass()));
    }

    Codec<Asks> asksCodec() {
        return asksCodec(Formats.NEWEST);
    }

    private Codec<Asks> asksCodec(int format) {
        return new Codec<>() {
            @Override
            public Codec<Asks> upTo(int limit) {
                return limit == format ? this : asksCodec(limit);
            }

            @Override
            public void write(Output out, Asks asks) {
                writeLabel(out, asks.label);
                out.writeBoolean(asks.isReminder);
                out.writeVarLong(asks.index, true);
                LONGS.write(out, asks.needs);
                writeSlots(out, asks.questions, Kind::question, format);
                out.writeInts(asks.shards, 0, asks.shards.length, true);
                out.writeInt(asks.heldMicros);
            }

            @Override
            public Asks read(Input in) {
                var label = readLabel(in);
                boolean isReminder = in.readBoolean();
                long index = in.readVarLong(true);
                long[] needs = LONGS.read(in);
                var questions = readSlots(in, label, Kind::question);
                int[] shards = in.readInts(questions.size(), true);
                return new Asks(label, isReminder, index, needs, shards, questions, in.readInt());
            }
        };
    }

    Codec<Replies> repliesCodec(LongSupplier strainNanos) {
        return repliesCodec(strainNanos, Formats.NEWEST);
    }

    private Codec<Replies> repliesCodec(LongSupplier strainNanos, int format) {
        return new Codec<>() {
            @Override
            public Codec<Replies> upTo(int limit) {
                return limit == format ? this : repliesCodec(strainNanos, limit);
            }

            @Override
            public void write(Output out, Replies replies) {
                writeLabel(out, replies.label);
                out.writeBoolean(replies.behind);
                out.writeVarLong(replies.queueDelayNanos, true);
                out.writeVarLong(strainNanos.getAsLong(), true);
                writeSlots(out, replies.answers, Kind::answer, format);
                out.writeInt(replies.heldMicros);
            }

            @Override
            public Replies read(Input in) {
                var label = readLabel(in);
                return new Replies(
                        label,
                        in.readBoolean(),
                        in.readVarLong(true),
                        in.readVarLong(true),
                        readSlots(in, label, Kind::answer),
                        in.readInt());
            }
        };
    }

    @SuppressWarnings("EnumOrdinal") // All nodes run the same release.
    private static void writeLabel(Output out, Label label) {
        out.writeLong(label.incarnation);
        out.writeVarInt(label.router, true);
        out.writeByte(label.lane.ordinal());
        out.writeVarLong(label.id, true);
        out.writeBoolean(label.isUrgent);
    }

    private static Label readLabel(Input in) {
        return new Label(
                in.readLong(), in.readVarInt(true), LANES[in.readByte()], in.readVarLong(true), in.readBoolean());
    }

    private static void writeSlots(Output out, Slots slots, Function<Kind, Codec<Object>> codec, int format) {
        out.writeVarInt(slots.size(), true);
        for (int i = 0; i < slots.size(); i++) {
            var value = slots.values[i];
            out.writeVarInt(value == null ? NOTHING : slots.kinds[i].tag, true);
            if (value != null) {
                codec.apply(slots.kinds[i]).upTo(format).write(out, value);
            }
        }
    }

    private Slots readSlots(Input in, Label label, Function<Kind, Codec<Object>> codec) {
        int size = in.readVarInt(true);
        Objects.checkFromIndexSize(in.position(), size, in.limit());
        var slots = Slots.empty(new Kind[size], size, label);
        for (int i = 0; i < size; i++) {
            int tag = in.readVarInt(true);
            if (tag != NOTHING) {
                slots.kinds[i] = Objects.requireNonNull(byTag.get(tag));
                int start = in.position();
                slots.values[i] = codec.apply(slots.kinds[i]).read(in);
                if (slots.weights != null) {
                    slots.weights[i] = Weight.ofEncoded(in.position() - start);
                }
            }
        }
        return slots;
    }
}
