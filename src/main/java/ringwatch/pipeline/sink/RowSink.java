package ringwatch.pipeline.sink;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Name;
import ringwatch.base.model.Row;
import ringwatch.base.model.Since;
import ringwatch.base.wire.Codec;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.ledger.Change;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.store.Aliases;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.Facts;
import ringwatch.store.Table;
import ringwatch.store.Transfers;

/** Decision rows, on the shard of their transfer's id: found by position, and in the order of the feed. */
public record RowSink(Facts facts) {
    private static final Codec<Row> ROW = Codec.of(Row.class);

    /** Asks for the first transfer with an id, if it is at or below a position, and perhaps for its {@link Aliases}. */
    @WireId(210)
    record Find(
            Name id,
            long lastPosition,
            Question.Lane lane,
            @Since(4) boolean withMixedIds) implements Question<Finding> {}

    record Finding(
            @Nullable StoredTransfer stored, @Since(4) List<Name> mixedIds) {}

    /** Asks for a shard's part of the feed, above one number and through another. */
    @WireId(211)
    public record Stretch(long after, long through) implements Question.Query<Rows> {}

    public record Rows(List<Change.Decided> rows) {}

    public static List<FactStore.Fact> factsOf(int shard, Change.Decided decided) {
        var number = FactKey.of(decided.number());
        return List.of(
                new FactStore.Fact(shard, Table.ROW_FEED, number, ROW.encode(decided.row())),
                new FactStore.Fact(shard, Table.ROWS, FactKey.of(decided.row().position()), number));
    }

    /** The row in a fact of {@link Table#ROW_FEED}. */
    public static Row rowIn(byte[] value) {
        return ROW.decode(value);
    }

    public void serve(Answers answers) {
        answers.serve(Find.class, Finding.class, this::find);
        answers.serve(Stretch.class, Rows.class, this::stretch);
    }

    private Finding find(int shard, Find find) {
        var mixedIds = find.withMixedIds ? Aliases.of(facts, shard, find.id, find.lastPosition) : List.<Name>of();
        long position = Transfers.positionOf(facts, shard, find.id).orElse(Long.MAX_VALUE);
        if (position > find.lastPosition) {
            return new Finding(null, mixedIds);
        }
        var number = facts.get(shard, Table.ROWS, FactKey.of(position));
        var row = number == null ? null : facts.get(shard, Table.ROW_FEED, number);
        return new Finding(
                new StoredTransfer(
                        position, Transfers.at(facts, shard, position), row == null ? null : ROW.decode(row)),
                mixedIds);
    }

    private Rows stretch(int shard, Stretch stretch) {
        var rows = new ArrayList<Change.Decided>();
        facts.scanNumbers(
                shard,
                Table.ROW_FEED,
                FactKey.NONE,
                stretch.after,
                stretch.through,
                (key, value) -> rows.add(new Change.Decided(FactKey.number(key), ROW.decode(value))));
        return new Rows(rows);
    }
}
