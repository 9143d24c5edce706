package ringwatch.tools.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Archives;
import ringwatch.serve.archive.ArchiveWriter;
import ringwatch.serve.archive.Archiver;
import ringwatch.serve.archive.FolderShelf;
import ringwatch.tools.command.DirOption;
import ringwatch.tools.command.Failure;
import ringwatch.tools.command.Printing;

/** {@code ringwatch archive}. */
@Command(
        name = "archive",
        description = "Copies the log to a folder as it grows. `up --restore BACKUP --archive TO` replays it.")
public final class ArchiveCommand extends Printing implements Callable<Integer> {
    /** Shorter trouble, such as a change of leader, is not worth a line. */
    private static final long QUIET_NANOS = Nanos.seconds(3);

    private static final long REPEAT_NANOS = Nanos.seconds(60);
    private static final long ONCE_GIVES_UP_NANOS = Nanos.seconds(30);

    @Mixin
    private DirOption dir = new DirOption();

    @Parameters(paramLabel = "TO", arity = "0..1", description = "A new or empty folder, or this cluster's archive.")
    private @Nullable Path to;

    @Option(names = "--once", description = "Stop when all that was saved at the start is copied.")
    private boolean once;

    @Option(
            names = "--forget",
            arity = "0..1",
            paramLabel = "NAME",
            description =
                    "In place of TO: the cluster keeps no more of its log for this archive. Default: the one that does not run.")
    private @Nullable String forget;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (forget != null ? to != null || once : to == null) {
            throw mistake("Give either TO or --forget");
        }
        var folder = dir.folder();
        var cluster = folder.config().id().toString();
        if (to == null) {
            try (var client = dir.connect()) {
                var dropped = new Forgetting(client, cluster).forget(Objects.requireNonNull(forget));
                out().println("Archives that the cluster has forgotten: " + Forgetting.describe(dropped));
            }
            return 0;
        }
        if (once) {
            var _ = dir.clientSettings();
        }
        var shelf = new FolderShelf(to);
        try (var _ = shelf.lock();
                var loop = new CommandLoop();
                var nodes = new HttpCluster(folder, loop)) {
            var writer = new ArchiveWriter(shelf, cluster, UUID.randomUUID().toString(), ArchiveWriter.SEGMENT_BYTES);
            new Archiver(loop, writer, nodes, folder.members(), new Progress(loop)).start();
            return loop.exitStatus.join();
        }
    }

    private final class Progress implements Archiver.Listener {
        private final CommandLoop loop;
        private long movedNanos;
        private long warnsNanos;
        private boolean hasWarned;

        Progress(CommandLoop loop) {
            this.loop = loop;
            this.movedNanos = loop.nowNanos();
            this.warnsNanos = movedNanos + QUIET_NANOS;
        }

        @Override
        public void onCopied(long index) {
            if (hasWarned) {
                say("The archive goes on, at entry " + index);
            }
            hasWarned = false;
            movedNanos = loop.nowNanos();
            warnsNanos = movedNanos + QUIET_NANOS;
        }

        @Override
        public void onCaughtUp(Archives.Archive own, boolean continuesBackup, boolean continuesBegun) {
            out().println("The archive in " + to + " has the log through "
                    + Instant.EPOCH.plus(own.atMicros(), ChronoUnit.MICROS));
            say("`status` and --forget know this archive as " + own.name());
            if (!continuesBackup) {
                say("A restore needs a backup that was taken after this archive began. Take one now"
                        + (continuesBegun ? ", unless the one that began last is still under way" : ""));
            }
            if (once) {
                loop.exitStatus.complete(0);
            }
        }

        @Override
        public void onCopyFound() {
            say(
                    to
                            + " was copied, moved, set back or last written by 0.2.0, and is now an archive of its own, with a new name."
                            + " The cluster also keeps its log for the old name. If no other folder goes on under that, run `archive --forget`");
        }

        @Override
        public void onSetback(String cause) {
            long now = loop.nowNanos();
            var problem = "Nothing was archived for "
                    + Duration.ofNanos(now - movedNanos).toSeconds() + " s: " + cause;
            if (once && now - movedNanos >= ONCE_GIVES_UP_NANOS) {
                throw new Failure(problem);
            } else if (now - warnsNanos >= 0) {
                hasWarned = true;
                warnsNanos = now + REPEAT_NANOS;
                say(problem);
            }
        }

        @Override
        public void onRefused(String cause) {
            throw new Failure(cause);
        }

        private void say(String line) {
            err().println(Instant.now().truncatedTo(ChronoUnit.SECONDS) + " " + line);
        }
    }
}
