package ringwatch.sim;

import static ringwatch.sim.Checker.require;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Events;
import ringwatch.cluster.ledger.Parcel;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.serve.Controls;
import ringwatch.serve.backup.Backups;
import ringwatch.serve.backup.Cursor;
import ringwatch.serve.backup.Horizon;
import ringwatch.serve.backup.Part;
import ringwatch.serve.backup.Replay;
import ringwatch.serve.backup.Restore;
import ringwatch.serve.backup.Snapshot;
import ringwatch.serve.query.Read;
import ringwatch.serve.shelf.FolderShelf;
import ringwatch.serve.shelf.Shelf;
import ringwatch.serve.shelf.Vault;
import ringwatch.store.FactKey;

/** Takes a backup as the command does: page by page, each through any node until one gives it. */
final class SimulatedBackup {
    private static final long RETRY_NANOS = Nanos.millis(20);

    private final SimulatedCluster source;
    private final List<List<Part>> shards = new ArrayList<>();
    private @Nullable Snapshot snapshot;
    private @Nullable Shelf archive;
    private Replay.@Nullable End end;
    private @Nullable Horizon replayed;

    SimulatedBackup(SimulatedCluster source) {
        this.source = source;
    }

    void start() {
        long savedBefore = source.witness.saved.size();
        shards.clear();
        fetch(Controls::snapshot, taken -> {
            require(taken.ledger().lastPosition() >= savedBefore, "A backup has all that was saved before it began");
            snapshot = taken;
            copyNextShard(taken, new ArrayList<>());
        });
    }

    boolean isDone() {
        return snapshot != null && shards.size() == snapshot.shards();
    }

    Snapshot snapshot() {
        return Objects.requireNonNull(snapshot);
    }

    void writeTo(Path folder) throws Exception {
        var _ = Backups.write(snapshot(), shards, new FolderShelf(folder), Vault.NO_KEY);
    }

    ClusterConfig pastConfig() {
        return source.leader().config;
    }

    /** A restore replays this on top of the backup. */
    Replay.Survey continueWith(Shelf shelf, long untilPosition) {
        try {
            var survey = Replay.survey(snapshot(), shelf, Vault.NO_KEY, untilPosition);
            archive = shelf;
            end = survey.end();
            replayed = survey.shared();
            return survey;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Horizon horizon() {
        return replayed != null ? replayed : Horizon.of(snapshot().ledger());
    }

    long untilPosition() {
        return end == null ? Replay.TO_THE_END : end.untilPosition();
    }

    /** The source's log, as far as a restore goes. */
    List<ReplicatedLog.Entry> past() {
        return source.log
                .read(0, end == null ? snapshot().ledger().index() : end.index(), Integer.MAX_VALUE)
                .entries();
    }

    Map<Parcel, List<Events.History>> parcels() {
        return source.witness.parcels;
    }

    void restoreOnto(List<Host> hosts, ClusterConfig config) {
        var restore = new Restore(
                snapshot(),
                (shard, inOrder) -> shards.get(shard).forEach(inOrder),
                config,
                new Restore.Effort(1, 2000));
        try {
            for (var host : hosts) {
                if (archive == null || end == null) {
                    restore.layOut(host.id, host.drive.disk, host.drive.facts);
                } else {
                    restore.layOut(host.id, host.drive.disk, host.drive.facts, archive, Vault.NO_KEY, end);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void copyNextShard(Snapshot of, List<Part> parts) {
        if (!isDone()) {
            copy(of, new Cursor(Horizon.of(of.ledger()), shards.size(), null, FactKey.NONE), parts);
        }
    }

    private void copy(Snapshot of, Cursor cursor, List<Part> parts) {
        fetch(controls -> controls.part(cursor), part -> {
            parts.add(part);
            if (part.erasedSince() > of.ledger().erasable().since()) {
                start();
            } else if (part.next() != null) {
                copy(of, part.next(), parts);
            } else {
                shards.add(parts);
                copyNextShard(of, new ArrayList<>());
            }
        });
    }

    private <T> void fetch(Function<Controls, CompletableFuture<Read<T>>> call, Consumer<T> then) {
        source.scheduler.pick(source.hosts).call(node -> call.apply(node.controls()), answer -> {
            if (answer.orElse(null) instanceof Read.Found<T>(var value)) {
                then.accept(value);
            } else {
                source.scheduler.after(RETRY_NANOS, () -> fetch(call, then));
            }
        });
    }
}
