package ringwatch.pipeline.write;

import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.Table;

/**
 * Facts of one table in the order of their keys, as they travel. Each is the length that its key shares with the one before, the
 * rest of its key, and its value. So the sender, which also serves checks, makes no object for a fact.
 */
public record SortedFacts(int shard, Table table, byte[] packed) {
    static final class Builder {
        private final Output out;
        private byte[] lastKey = FactKey.NONE;

        Builder(int expectedBytes) {
            out = new Output(expectedBytes, -1);
        }

        /** The keys must differ. */
        void add(byte[] key, byte[] value) {
            int shared = Math.max(0, Arrays.mismatch(lastKey, key));
            out.writeVarInt(shared, true);
            out.writeVarInt(key.length, true);
            out.writeBytes(key, shared, key.length - shared);
            out.writeVarInt(value.length, true);
            out.writeBytes(value);
            lastKey = key;
        }

        int bytes() {
            return out.position();
        }

        byte[] lastKey() {
            return lastKey;
        }

        SortedFacts build(int shard, Table table) {
            return new SortedFacts(shard, table, out.toBytes());
        }
    }

    public List<FactStore.Fact> unpack() {
        var facts = new ArrayList<FactStore.Fact>();
        var key = FactKey.NONE;
        for (var in = new Input(packed); in.position() < packed.length; ) {
            int shared = in.readVarInt(true);
            key = Arrays.copyOf(key, in.readVarInt(true));
            in.readBytes(key, shared, key.length - shared);
            facts.add(new FactStore.Fact(shard, table, key, in.readBytes(in.readVarInt(true))));
        }
        return facts;
    }
}
