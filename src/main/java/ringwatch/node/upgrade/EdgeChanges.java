package ringwatch.node.upgrade;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.Sealed;
import ringwatch.store.Direction;
import ringwatch.store.Disk;
import ringwatch.store.Ref;
import ringwatch.store.edges.ShardEdit;

/**
 * The respelt or lost transfers that touch one shard under either spelling. All but the last few wait in files, so that one pass over
 * the {@link Findings} serves every shard in little heap. After a crash, {@link Respelling#prepare} deletes those files.
 */
final class EdgeChanges {
    private static final Sealed<Batch> BATCH = new Sealed<>(Batch.class, 1);

    /** A transfer with the keys of today's names. It is no leg if they have become one. */
    record Change(long ref, long payer, long payee, long amountMinor, long timeMicros, boolean isLeg) {
        static Change of(Keys keys, long position, Transfer now) {
            return new Change(
                    Ref.of(position, keys.shard(now.id())),
                    keys.key(now.payer()),
                    keys.key(now.payee()),
                    now.amountMinor(),
                    now.timeMicros(),
                    now.isLeg());
        }
    }

    private record Batch(List<Change> changes) {}

    private final Keys keys;
    private final Disk disk;
    private final int shard;
    private final int changesPerFile;
    private final List<Change> unwritten = new ArrayList<>();
    private int files;

    EdgeChanges(Keys keys, Disk disk, int shard, int changesPerFile) {
        this.keys = keys;
        this.disk = disk;
        this.shard = shard;
        this.changesPerFile = changesPerFile;
    }

    void add(Change change) {
        unwritten.add(change);
        if (unwritten.size() == changesPerFile) {
            disk.replace(nameOf(files++), BATCH.seal(new Batch(unwritten)));
            unwritten.clear();
        }
    }

    /** Replaces whatever edges these positions have in the shard, and deletes the files. */
    void applyTo(ShardEdit edit) {
        var positions = new LongOpenHashSet();
        forEach(change -> positions.add(Ref.position(change.ref)));
        if (positions.isEmpty()) {
            return;
        }
        edit.remove(positions::contains);
        forEach(change -> {
            // A transfer may be both respelt and lost.
            if (positions.remove(Ref.position(change.ref))) {
                addEdge(edit, change, change.payer, Direction.OUT, change.payee);
                addEdge(edit, change, change.payee, Direction.IN, change.payer);
            }
        });
        edit.finish();
        IntStream.range(0, files).mapToObj(this::nameOf).forEach(disk::delete);
    }

    private void addEdge(ShardEdit edit, Change change, long account, Direction direction, long other) {
        if (change.isLeg && keys.shard(account) == shard) {
            edit.add(account, direction, other, change.amountMinor, change.timeMicros, change.ref);
        }
    }

    private void forEach(Consumer<Change> visitor) {
        IntStream.range(0, files)
                .mapToObj(this::nameOf)
                .map(name -> disk.read(name).flatMap(BATCH::open).orElseThrow(() -> Findings.damaged(name)))
                .forEach(batch -> batch.changes.forEach(visitor));
        unwritten.forEach(visitor);
    }

    private String nameOf(int file) {
        return "respelt-edges-" + shard + "-" + file;
    }
}
