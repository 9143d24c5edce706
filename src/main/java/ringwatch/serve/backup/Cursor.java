package ringwatch.serve.backup;

import com.esotericsoftware.kryo.KryoException;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.wire.Sealed;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.write.ShardPages;
import ringwatch.store.FactKey;
import ringwatch.store.Table;
import ringwatch.store.edges.RunEdgeStore;

/**
 * A place in the walk through one shard: first its edges, then each table. No node keeps any state for a walk, so it
 * goes on through crashes and moves.
 *
 * @param table null while it is among the edges
 */
public record Cursor(Horizon horizon, int shard, @Nullable Table table, byte[] from) {
    private static final Sealed<Cursor> SEALED = new Sealed<>(Cursor.class, Manifest.FORMAT);

    static Cursor first(Horizon horizon, int shard) {
        return new Cursor(horizon, shard, null, FactKey.NONE);
    }

    /** Empty unless {@link #text} made it. */
    public static Optional<Cursor> parse(String text) {
        try {
            return SEALED.open(Base64.getUrlDecoder().decode(text))
                    .filter(cursor -> cursor.table != null || RunEdgeStore.isPageStart(cursor.from));
        } catch (IllegalArgumentException | KryoException | IndexOutOfBoundsException _) {
            return Optional.empty();
        }
    }

    String text() {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(SEALED.seal(this));
    }

    /** Reads the page that starts here. The reads must be as of the horizon or later. */
    public void read(Reads reads, Consumer<Part> then) {
        if (table == null) {
            reads.ask(shard, new ShardPages.EdgesFrom(horizon.announcedThrough(), from), answer -> {
                var page = answer.edges();
                then.accept(new Part(
                        page, List.of(), answer.erasedSince(), page.next().length > 0 ? at(page.next()) : nextTable()));
            });
        } else {
            reads.ask(shard, new ShardPages.FactsFrom(table, from), page -> {
                var next = page.isLast() ? nextTable() : at(page.next());
                then.accept(new Part(
                        null,
                        page.facts().unpack().stream().filter(horizon::includes).toList(),
                        page.erasedSince(),
                        next));
            });
        }
    }

    private Cursor at(byte[] place) {
        return new Cursor(horizon, shard, table, place);
    }

    private @Nullable Cursor nextTable() {
        int next = table == null ? 0 : List.of(Table.values()).indexOf(table) + 1;
        return next == Table.values().length ? null : new Cursor(horizon, shard, Table.values()[next], FactKey.NONE);
    }
}
