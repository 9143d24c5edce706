package ringwatch.serve.casework;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import ringwatch.base.model.Name;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.store.FactKey;
import ringwatch.store.Table;

/** Finds the transfers that have waited for too long, in the indexes that list every stopped one. */
final class DueTransfers {
    private static final int MAX_STEPS = 250;

    /** A stopped transfer has timed out or has a strong alert. Each list is nearly in the order of the decisions' times. */
    enum Source {
        /** By the numbers of their rows. */
        TIMEOUTS,
        /** By position. */
        ALERTED
    }

    /**
     * @param decidedBy the latest time of a decision that is due
     * @param through every transfer through this position is decided
     * @param withoutAlerts weak and watched ones do not count
     */
    record Wanted(long decidedBy, long through, boolean withoutAlerts, int most) {}

    @WireId(742)
    record Scan(Source source, long after, Wanted wanted) implements Question.Query<Part> {}

    record Due(long key, Name id, long position) {}

    /** It has looked through a key, and has more if it stopped at a bound. */
    record Part(List<Due> items, long through, boolean hasMore) {}

    private DueTransfers() {}

    static void serve(Archive archive, Answers answers) {
        answers.serve(Scan.class, Part.class, (shard, ask) -> scan(archive, shard, ask));
    }

    private static Part scan(Archive archive, int shard, Scan ask) {
        boolean byRow = ask.source == Source.TIMEOUTS;
        var items = new ArrayList<Due>();
        long[] through = {ask.after};
        int[] steps = {0};
        BooleanSupplier isFull = () -> steps[0] == MAX_STEPS || items.size() == ask.wanted.most;
        var table = byRow ? Table.TIMEOUTS : Table.TRANSFER_ALERTS;
        archive.facts.stored().scan(shard, table, FactKey.NONE, FactKey.of(ask.after + 1), (bytes, value) -> {
            long key = ByteBuffer.wrap(bytes).getLong();
            long position = byRow ? FactKey.number(value) : key;
            if (key > through[0] && position > archive.facts.cutoff().records()) {
                var file = archive.transfer(shard, position);
                var row = file.stored().row();
                if (position > ask.wanted.through
                        || file.lacksRow()
                        || (row != null && row.decidedAtMicros() > ask.wanted.decidedBy)) {
                    return false;
                } else if (row != null
                        && file.isWaiting()
                        && row.timedOut() == byRow
                        && (!ask.wanted.withoutAlerts || !file.hasStoppingFinding())) {
                    items.add(new Due(key, row.id(), position));
                }
            }
            through[0] = key;
            steps[0]++;
            return !isFull.getAsBoolean();
        });
        return new Part(items, through[0], isFull.getAsBoolean());
    }
}
