package ringwatch.cluster;

import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import ringwatch.model.Invariant;
import ringwatch.wire.Codec;
import ringwatch.wire.WireId;

/** The kinds of question that nodes answer, and how questions and answers travel. Filled before the node starts. */
public final class Questions implements Answers {
    /** One kind of question. */
    record Kind<Q, A>(int tag, Codec<Q> question, Codec<A> answer, Handler<Q, A> handler) {}

    record Ask(long id, int shard, Kind<Object, Object> kind, Object question) {}

    /** It has no answer if the node holds no whole copy of the shard, or failed to work it out. */
    record Reply(
            long id, Kind<Object, Object> kind, @Nullable Object answer) {}

    /** Which router of which start of a node asked, so that a reply to an earlier start is not taken for its own. */
    record Asker(long incarnation, int router) {}

    /** Questions to answer once the log's entry at {@code index} is written. */
    @WireId(1)
    record Asks(Asker asker, Question.Lane lane, long index, List<Ask> asks) {}

    @WireId(2)
    record Replies(Asker asker, Question.Lane lane, List<Reply> replies) {}

    private record Header(Asker asker, Question.Lane lane, long index, int count) {}

    private static final Codec<Header> HEADER = Codec.of(Header.class);

    private final Map<Class<?>, Kind<Object, Object>> byType = new HashMap<>();
    private final Int2ObjectOpenHashMap<Kind<Object, Object>> byTag = new Int2ObjectOpenHashMap<>();

    @Override
    @SuppressWarnings("unchecked") // A kind only ever meets questions of the type that it is filed under.
    public <A, Q extends Question<A>> void serve(Class<Q> type, Class<A> answerType, Handler<Q, A> handler) {
        var kind = (Kind<Object, Object>)
                (Kind<?, ?>) new Kind<>(Mesh.tagOf(type), Codec.of(type), Codec.of(answerType), handler);
        // Checks that share a search each serve its questions, in the same way.
        if (byType.putIfAbsent(type, kind) == null) {
            Invariant.check(byTag.put(kind.tag, kind) == null, "each kind of question has its own @WireId", kind.tag);
        }
    }

    Kind<Object, Object> kindOf(Question<?> question) {
        return Objects.requireNonNull(byType.get(question.getClass()));
    }

    Codec<Asks> asksCodec() {
        return new Codec<>() {
            @Override
            public void write(Output out, Asks message) {
                HEADER.write(out, new Header(message.asker, message.lane, message.index, message.asks.size()));
                for (var ask : message.asks) {
                    out.writeVarLong(ask.id, true);
                    out.writeVarInt(ask.shard, true);
                    out.writeInt(ask.kind.tag);
                    ask.kind.question.write(out, ask.question);
                }
            }

            @Override
            public Asks read(Input in) {
                var header = HEADER.read(in);
                var asks = new ArrayList<Ask>(header.count);
                for (int i = 0; i < header.count; i++) {
                    long id = in.readVarLong(true);
                    int shard = in.readVarInt(true);
                    var kind = Objects.requireNonNull(byTag.get(in.readInt()));
                    asks.add(new Ask(id, shard, kind, kind.question.read(in)));
                }
                return new Asks(header.asker, header.lane, header.index, asks);
            }
        };
    }

    Codec<Replies> repliesCodec() {
        return new Codec<>() {
            @Override
            public void write(Output out, Replies message) {
                HEADER.write(out, new Header(message.asker, message.lane, 0, message.replies.size()));
                for (var reply : message.replies) {
                    out.writeVarLong(reply.id, true);
                    out.writeInt(reply.kind.tag);
                    out.writeBoolean(reply.answer != null);
                    if (reply.answer != null) {
                        reply.kind.answer.write(out, reply.answer);
                    }
                }
            }

            @Override
            public Replies read(Input in) {
                var header = HEADER.read(in);
                var replies = new ArrayList<Reply>(header.count);
                for (int i = 0; i < header.count; i++) {
                    long id = in.readVarLong(true);
                    var kind = Objects.requireNonNull(byTag.get(in.readInt()));
                    replies.add(new Reply(id, kind, in.readBoolean() ? kind.answer.read(in) : null));
                }
                return new Replies(header.asker, header.lane, replies);
            }
        };
    }
}
