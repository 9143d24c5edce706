package ringwatch.cluster.ledger;

import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import java.util.List;
import java.util.function.ToIntFunction;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Reason;
import ringwatch.base.wire.Codec;
import ringwatch.base.wire.Formats;

/**
 * Reads how checks ended in place, one after another. Each outcome is a position, a number with its kind and its reasons, and for
 * each reason the shard of its case and its evidence. Only a node that stores the alert unpacks the evidence. Two runs of
 * outcomes are joined by putting one after the other.
 */
public final class Outcomes {
    /** Stands for the shard of a case that 0.1.0 recorded, which only its evidence tells. */
    public static final int ANY_SHARD = -1;

    /** Stands for it in a weak finding, which has no case. */
    private static final int NO_SHARD = -2;

    private static final Codec<Evidence> EVIDENCE = Codec.of(Evidence.class);
    private static final Kind[] KINDS = Kind.values();
    private static final int KIND_BITS = 2;

    /** The order is part of the stored format. */
    public enum Kind {
        /** A verdict that the owner of the transfer had before its deadline. */
        VOUCHED,
        /** Any other verdict: it raises its alerts, and the row is a timeout. */
        UNVOUCHED,
        /** The owner had no verdict by the deadline. */
        TIMED_OUT,
        /** What some checks found while others still run. It raises those alerts, the row is a timeout, and the rest stays owed. */
        PARTIAL,
        /**
         * From format 6: every search had ended before the deadline, with only weak findings. It gives the row, and their alerts stay owed.
         * It is stored as {@link #TIMED_OUT} with reasons, and has no evidence.
         */
        ONLY_WEAK
    }

    /** Packs outcomes. */
    public static final class Writer {
        private final Output out = new Output(Codec.FIRST_BUFFER_BYTES, -1);
        private final ToIntFunction<Evidence> caseShard;

        public Writer(ToIntFunction<Evidence> caseShard) {
            this.caseShard = caseShard;
        }

        /** A timeout is a verdict with no findings. */
        public Writer add(Kind kind, Verdict verdict) {
            return add(kind, verdict, Formats.NEWEST);
        }

        /** Leaves out what evidence cannot say in the log's format. */
        public Writer add(Kind kind, Verdict verdict, int format) {
            int reasons = 0;
            for (var evidence : verdict.findings()) {
                reasons |= Rows.bitsOf(evidence);
            }
            writeHeader(verdict.position(), kind, reasons);
            for (var evidence : verdict.findings()) {
                var bytes = EVIDENCE.upTo(format).encode(evidence);
                out.writeVarInt(evidence.weak() ? NO_SHARD : caseShard.applyAsInt(evidence), false);
                out.writeVarInt(bytes.length, true);
                out.writeBytes(bytes);
            }
            return this;
        }

        /** There must be a reason. */
        public Writer addOnlyWeak(long position, List<Reason> reasons) {
            writeHeader(position, Kind.TIMED_OUT, Rows.bitsOfWeak(reasons));
            return this;
        }

        public int bytes() {
            return out.position();
        }

        /** Gives all that was added, and starts afresh. */
        public Proposal.Judged take() {
            var judged = new Proposal.Judged(out.toBytes());
            out.reset();
            return judged;
        }

        @SuppressWarnings("EnumOrdinal") // The order of the kinds is fixed.
        private void writeHeader(long position, Kind kind, int rowBits) {
            out.writeVarLong(position, true);
            out.writeVarInt(rowBits << KIND_BITS | kind.ordinal(), true);
        }
    }

    final byte[] packed;
    private final Input in;
    private long position;
    private int header;
    private int reasonsLeft;

    /** Of the finding that was last passed. */
    int caseShard;

    int evidenceOffset;

    public Outcomes(Proposal.Judged judged) {
        packed = judged.packed();
        in = new Input(packed);
    }

    static Evidence unpack(byte[] packed, int offset) {
        return EVIDENCE.read(new Input(packed, offset, packed.length - offset));
    }

    public boolean next() {
        while (hasFinding()) {
            passFinding();
        }
        if (in.position() == in.limit()) {
            return false;
        }
        position = in.readVarLong(true);
        header = in.readVarInt(true);
        reasonsLeft = kind() == Kind.ONLY_WEAK ? 0 : reasons();
        return true;
    }

    public long position() {
        return position;
    }

    public Kind kind() {
        var stored = KINDS[header & ((1 << KIND_BITS) - 1)];
        return stored == Kind.TIMED_OUT && rowBits() != 0 ? Kind.ONLY_WEAK : stored;
    }

    /** Strong or weak, as bits: see {@link Rows#bitOf}. */
    int reasons() {
        return Rows.all(rowBits());
    }

    /** The reasons with their strengths. */
    int rowBits() {
        return header >>> KIND_BITS;
    }

    boolean hasFinding() {
        return reasonsLeft != 0;
    }

    /** Whether the next finding has one of these reasons. */
    boolean nextIsAmong(int reasons) {
        return (Integer.lowestOneBit(reasonsLeft) & reasons) != 0;
    }

    Reason passFinding() {
        var reason = Rows.reasonsOf(reasonsLeft).getFirst();
        reasonsLeft &= reasonsLeft - 1;
        caseShard = in.readVarInt(false);
        int length = in.readVarInt(true);
        evidenceOffset = in.position();
        in.skip(length);
        return reason;
    }
}
