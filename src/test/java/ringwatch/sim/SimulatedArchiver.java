package ringwatch.sim;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Member;
import ringwatch.cluster.ledger.Archives;
import ringwatch.serve.archive.Answer;
import ringwatch.serve.archive.ArchiveWriter;
import ringwatch.serve.archive.Archiver;
import ringwatch.serve.archive.MemoryShelf;
import ringwatch.serve.archive.Request;
import ringwatch.serve.shelf.Vault;

/** The real archiver, in a process that can be killed, on a disk that can fill up. */
final class SimulatedArchiver {
    private static final int SEGMENT_BYTES = 8 << 10;

    final MemoryShelf shelf;
    final List<String> refusals = new ArrayList<>();
    long copiedIndex;
    long savedBeforeStart;
    boolean hasCaughtUp;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private @Nullable Start running;

    SimulatedArchiver(SimulatedCluster cluster, MemoryShelf shelf) {
        this.cluster = cluster;
        this.scheduler = cluster.scheduler;
        this.shelf = shelf;
    }

    /** Runs the cluster until a new archive has caught up. */
    static SimulatedArchiver following(SimulatedCluster cluster) {
        var archiver = new SimulatedArchiver(cluster, new MemoryShelf());
        archiver.start();
        cluster.runUntil("the archive has caught up", () -> archiver.hasCaughtUp);
        return archiver;
    }

    /** Kills the last process, if that still runs. */
    void start() {
        kill();
        savedBeforeStart = cluster.witness.saved.size();
        try {
            var config = cluster.hosts.getFirst().config;
            var writer = new ArchiveWriter(
                    shelf, Vault.NO_KEY, config.id().toString(), "archive-" + scheduler.now(), SEGMENT_BYTES);
            var process = new Start();
            running = process;
            new Archiver(process, writer, process, config.members(), process).start();
        } catch (IOException e) {
            Checker.require(shelf.tears != null, "An archiver starts after any crash", e);
            scheduler.after(Nanos.millis(100), this::start);
        }
    }

    void kill() {
        running = null;
        hasCaughtUp = false;
    }

    /** In the background: its disk fills up a few times, and it is killed, with or without a torn block. */
    void sufferFor(long nanos) {
        for (long left = scheduler.between(1, 4); left > 0; left--) {
            long at = scheduler.between(0, nanos);
            long lasts = scheduler.between(Nanos.millis(50), Nanos.millis(1500));
            if (scheduler.chance(0.7)) {
                scheduler.after(at, () -> shelf.tears = length -> (int) scheduler.between(0, length));
                scheduler.after(at + lasts, () -> shelf.tears = null);
            }
            if (scheduler.chance(0.7)) {
                scheduler.after(at + lasts / 2, this::kill);
                scheduler.after(at + scheduler.between(lasts / 2, 3 * lasts), this::start);
            }
        }
    }

    private final class Start implements Loop, Archiver.Cluster, Archiver.Listener {
        @Override
        public void execute(Runnable task) {
            after(0, task);
        }

        @Override
        public void after(long delayNanos, Runnable task) {
            scheduler.after(delayNanos, () -> {
                if (equals(running)) {
                    task.run();
                }
            });
        }

        @Override
        public long nowNanos() {
            return scheduler.now();
        }

        @Override
        public long queueDelayNanos() {
            return 0;
        }

        @Override
        public void ask(Member node, Request request, long patienceNanos, Consumer<Answer> then) {
            var first = new CompletableFuture<Answer>();
            var _ = first.thenAccept(answer -> execute(() ->
                    then.accept(Answer.SEALED.open(Answer.SEALED.seal(answer)).orElseThrow())));
            var silence = new Answer.Unavailable("no answer");
            cluster.hosts
                    .get(node.id())
                    .call(
                            service -> service.controls().archive(request),
                            answer -> first.complete(answer.orElse(silence)));
            after(patienceNanos, () -> first.complete(silence));
        }

        @Override
        public void onCopied(long index) {
            copiedIndex = index;
        }

        @Override
        public void onCaughtUp(Archives.Archive own, boolean continuesBackup, boolean continuesBegun) {
            hasCaughtUp = true;
        }

        @Override
        public void onCopyFound() {}

        @Override
        public void onSetback(String cause) {
            scheduler.trace("the archiver's setback:", cause);
        }

        @Override
        public void onRefused(String cause) {
            refusals.add(cause);
        }
    }
}
