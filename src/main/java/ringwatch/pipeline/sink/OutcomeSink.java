package ringwatch.pipeline.sink;

import java.util.List;
import java.util.function.Consumer;
import ringwatch.base.model.Keys;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.wire.Codec;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.Facts;
import ringwatch.store.Table;

/** Payments' outcomes, on the shard of the transfer's id. They are forgotten with its record. */
public final class OutcomeSink {
    private static final Codec<PaymentOutcome> OUTCOME = Codec.of(PaymentOutcome.class);

    /** An outcome, and where it was saved. */
    public record Told(long position, PaymentOutcome outcome) {}

    private OutcomeSink() {}

    public static List<FactStore.Fact> factsOf(Keys keys, long position, PaymentOutcome outcome) {
        var key = FactKey.of(FactKey.of(outcome.transferPosition()), position);
        int shard = keys.shard(outcome.transfer());
        var value = OUTCOME.encode(outcome);
        return List.of(
                new FactStore.Fact(shard, Table.OUTCOMES, key, value),
                new FactStore.Fact(shard, Table.OUTCOME_FEED, FactKey.of(position), value));
    }

    /** Of either table. */
    public static Told toldIn(byte[] key, byte[] value) {
        return new Told(FactKey.number(key), OUTCOME.decode(value));
    }

    /** Gives those of the transfer at one position, through another, oldest first. */
    public static void scan(Facts facts, int shard, long transferPosition, long through, Consumer<Told> each) {
        facts.scanNumbers(
                shard, Table.OUTCOMES, FactKey.of(transferPosition), transferPosition, through, (key, value) -> {
                    each.accept(toldIn(key, value));
                    return true;
                });
    }

    static Tally tally(Facts facts, int shard, long transferPosition, long through) {
        Tally[] sum = {Tally.NONE};
        scan(facts, shard, transferPosition, through, told -> sum[0] = sum[0].with(told.outcome));
        return sum[0];
    }
}
