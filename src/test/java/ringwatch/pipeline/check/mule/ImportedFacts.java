package ringwatch.pipeline.check.mule;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import ringwatch.base.model.Event;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.Table;
import ringwatch.store.Transfers;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Part;

/** Shortens a benchmark's import: it writes in batches, stores no ids, and makes the history's transfers anew when asked. */
final class ImportedFacts implements FactStore {
    private static final int BATCH = 10_000;

    private final FactStore store;
    private final Meridian meridian;
    private final long firstOfHistory;
    private final List<Fact> unwritten = new ArrayList<>();

    ImportedFacts(FactStore store, Meridian meridian) {
        this.store = store;
        this.meridian = meridian;
        this.firstOfHistory = 1
                + meridian.size(Part.HIGH_RISK)
                + meridian.size(Part.ACCOUNTS)
                + meridian.size(Part.IDENTIFIERS)
                + meridian.size(Part.FLAGS);
    }

    @Override
    public void write(List<Fact> batch) {
        for (var fact : batch) {
            if (fact.table() != Table.IDS && !isHistory(fact.table(), fact.key())) {
                unwritten.add(fact);
            }
        }
        if (unwritten.size() >= BATCH) {
            writeOut();
        }
    }

    @Override
    public byte[] get(int shard, Table table, byte[] key) {
        writeOut();
        return isHistory(table, key)
                ? Transfers.factsOf(
                                shard,
                                FactKey.number(key),
                                new Event.History(meridian.history(FactKey.number(key) - firstOfHistory)))
                        .getLast()
                        .value()
                : store.get(shard, table, key);
    }

    @Override
    public void scan(int shard, Table table, byte[] prefix, byte[] from, Visitor visitor) {
        writeOut();
        store.scan(shard, table, prefix, from, visitor);
    }

    @Override
    public void flush() {
        writeOut();
        store.flush();
    }

    @Override
    public Optional<byte[]> readLabel() {
        return store.readLabel();
    }

    @Override
    public void label(byte[] note) {
        store.label(note);
    }

    @Override
    public void drop(int shard) {
        writeOut();
        store.drop(shard);
    }

    @Override
    public void erase(List<Fact> gone) {
        writeOut();
        store.erase(gone);
    }

    @Override
    public void eraseBelow(int shard, Table table, byte[] end) {
        writeOut();
        store.eraseBelow(shard, table, end);
    }

    @Override
    public boolean reclaim() {
        return store.reclaim();
    }

    /** Writes what is held back, which a read would otherwise pay for. */
    void writeOut() {
        if (!unwritten.isEmpty()) {
            store.write(unwritten);
            unwritten.clear();
        }
    }

    private boolean isHistory(Table table, byte[] key) {
        return table == Table.TRANSFERS
                && FactKey.number(key) >= firstOfHistory
                && FactKey.number(key) < firstOfHistory + meridian.size(Part.HISTORY);
    }
}
