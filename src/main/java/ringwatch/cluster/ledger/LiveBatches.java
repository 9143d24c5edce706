package ringwatch.cluster.ledger;

import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.Codec;
import ringwatch.base.wire.FormatTag;
import ringwatch.base.wire.VarLongs;

/**
 * Reads batches of live transfers in place, one after another. Each is its sender, its sequence number and its size, and then
 * its transfers. Each of those is its length, with a bit that says whether it needs a time stamp, and its stored bytes. Two runs
 * of batches are joined by putting one after the other.
 *
 * <p>From format 5, a batch may have the complement of its size, and then the position at which its ids were looked up.
 */
final class LiveBatches {
    private static final Codec<Transfer> TRANSFER = Codec.of(Transfer.class);

    /** A transfer's bytes begin, after any {@link FormatTag}, with its id, its payer and its payee. */
    static final int NAMES = 3;

    private static final int USUAL_TRANSFER_BYTES = 80;

    private final Input in;
    long sender;
    long sequence;
    int size;
    long lookedUpAt;

    /** Of the transfer that was last passed. */
    boolean needsStamp;

    LiveBatches(byte[] packed) {
        in = new Input(packed);
    }

    static byte[] pack(BatchId id, List<Transfer> transfers, long lookedUpAt) {
        var out = new Output((transfers.size() + 1) * USUAL_TRANSFER_BYTES, -1);
        var one = new Output(USUAL_TRANSFER_BYTES, -1);
        out.writeLong(id.sender());
        out.writeVarLong(id.sequence(), true);
        if (lookedUpAt == Proposal.Transfers.NO_LOOK_UP) {
            out.writeVarInt(transfers.size(), true);
        } else {
            out.writeVarInt(~transfers.size(), true);
            out.writeVarLong(lookedUpAt, true);
        }
        for (var transfer : transfers) {
            one.reset();
            TRANSFER.write(one, transfer);
            out.writeVarIntFlag(transfer.stamped(), one.position(), true);
            out.writeBytes(one.getBuffer(), 0, one.position());
        }
        return out.toBytes();
    }

    static Transfer unpack(byte[] packed, int offset) {
        return TRANSFER.read(new Input(packed, offset, packed.length - offset));
    }

    static Name unpackId(byte[] packed, int offset) {
        var in = new Input(packed, offset, packed.length - offset);
        FormatTag.pass(in);
        return new Name(in.readBytes(in.readVarInt(true)));
    }

    /** Each transfer's amount and time, in pairs. One that needed a stamp has its own of the {@code stamps}. */
    static long[] terms(byte[] packed, int[] offsets, long[] stamps) {
        var all = new long[2 * offsets.length];
        var in = new Input(packed);
        for (int i = 0; i < offsets.length; i++) {
            in.setPosition(offsets[i]);
            FormatTag.pass(in);
            for (int name = 0; name < NAMES; name++) {
                int length = in.readVarInt(true);
                in.setPosition(in.position() + length);
            }
            all[2 * i] = VarLongs.read(in);
            long timeMicros = VarLongs.read(in);
            all[2 * i + 1] = in.readBoolean() ? stamps[i] : timeMicros;
        }
        return all;
    }

    /** The keys of each transfer's {@link #NAMES}. */
    static long[] keys(byte[] packed, int[] offsets, Keys keys) {
        var all = new long[NAMES * offsets.length];
        var in = new Input(packed);
        for (int i = 0; i < offsets.length; i++) {
            in.setPosition(offsets[i]);
            FormatTag.pass(in);
            for (int name = 0; name < NAMES; name++) {
                int length = in.readVarInt(true);
                all[NAMES * i + name] = keys.key(packed, in.position(), length);
                in.skip(length);
            }
        }
        return all;
    }

    /** Some of the transfers give way to others, which are packed behind all. */
    static Events.Live replace(Events.Live transfers, Map<Integer, Transfer> byIndex) {
        var out = new Output(transfers.packed().length + byIndex.size() * USUAL_TRANSFER_BYTES, -1);
        out.writeBytes(transfers.packed());
        int[] offsets = transfers.offsets().clone();
        byIndex.forEach((index, transfer) -> {
            offsets[index] = out.position();
            TRANSFER.write(out, transfer);
        });
        return new Events.Live(out.toBytes(), offsets, transfers.stamps());
    }

    /** A test of a packed name that lies among other bytes. */
    interface IdTest {
        boolean passes(byte[] bytes, int offset, int length);
    }

    /** The transfers with a tag, as all with a fingerprint have, or whose ids pass the test. */
    static BitSet taggedOr(IdTest test, byte[] packed, int[] offsets) {
        var found = new BitSet(0);
        var in = new Input(packed);
        for (int i = 0; i < offsets.length; i++) {
            in.setPosition(offsets[i]);
            FormatTag.pass(in);
            boolean isTagged = in.position() > offsets[i];
            int length = in.readVarInt(true);
            if (isTagged || test.passes(packed, in.position(), length)) {
                found.set(i);
            }
        }
        return found;
    }

    /** Moves to the next batch, once all the transfers of the last are passed. */
    boolean nextBatch() {
        if (in.position() == in.limit()) {
            return false;
        }
        sender = in.readLong();
        sequence = in.readVarLong(true);
        int written = in.readVarInt(true);
        size = written < 0 ? ~written : written;
        lookedUpAt = written < 0 ? in.readVarLong(true) : Proposal.Transfers.NO_LOOK_UP;
        return true;
    }

    /** Gives its offset. */
    int passTransfer() {
        needsStamp = in.readVarIntFlag();
        int length = in.readVarIntFlag(true);
        int offset = in.position();
        in.skip(length);
        return offset;
    }
}
