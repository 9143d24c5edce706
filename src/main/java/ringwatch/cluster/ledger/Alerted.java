package ringwatch.cluster.ledger;

import java.util.List;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;

/** An alert was raised. Its evidence stays in the log's bytes until a node that stores it asks. Immutable. */
public final class Alerted implements Change {
    private final long number;
    private final Reason kind;
    private final boolean weak;
    private final Block block;
    private final long position;
    private final int caseShard;
    private final byte[] packed;
    private final int evidenceOffset;
    private final long announcedThrough;
    private final long madeAtMicros;
    private final int format;

    /** Takes the next finding of the outcome. */
    Alerted(long number, Block block, Outcomes outcome, OwedChecks.Moment moment) {
        this.number = number;
        this.kind = outcome.passFinding();
        this.weak = (Rows.weak(outcome.rowBits()) & Rows.bitOf(kind)) != 0;
        this.block = block;
        this.position = outcome.position();
        this.caseShard = outcome.caseShard;
        this.packed = outcome.packed;
        this.evidenceOffset = outcome.evidenceOffset;
        this.announcedThrough = moment.announcedThrough();
        this.madeAtMicros = moment.wallMicros();
        this.format = moment.format();
    }

    public Reason kind() {
        return kind;
    }

    /** The one that was in force. */
    public int format() {
        return format;
    }

    public boolean isWeak() {
        return weak;
    }

    /** Of a strong alert. It may be {@link Outcomes#ANY_SHARD}. */
    public int caseShard() {
        return caseShard;
    }

    /** Those that the transfer was judged by. */
    public Rules rules() {
        return block.policy().rules();
    }

    public long idKey(Keys keys) {
        return block.idKey(position, keys);
    }

    public Alert alert() {
        var transfer = block.transfer(position);
        var evidence = Outcomes.unpack(packed, evidenceOffset);
        boolean watched = !weak && rules().watches(kind, transfer.id());
        return new Alert(
                number,
                transfer.id(),
                position,
                transfer.amountMinor(),
                evidence,
                announcedThrough,
                madeAtMicros,
                false,
                watched,
                List.of(),
                false);
    }
}
