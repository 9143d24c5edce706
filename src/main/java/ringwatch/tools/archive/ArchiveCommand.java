package ringwatch.tools.archive;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Archives;
import ringwatch.serve.archive.Answer;
import ringwatch.serve.archive.ArchiveWriter;
import ringwatch.serve.archive.Archiver;
import ringwatch.serve.shelf.Shelf;
import ringwatch.serve.shelf.Vault;
import ringwatch.tools.command.Failure;
import ringwatch.tools.command.OnCluster;
import ringwatch.tools.command.ShelfName;

/** {@code ringwatch archive}. */
@Command(
        name = "archive",
        description =
                "Copies the log to a folder as it grows, encrypted, with DIR/archiver.token if there is one. `up --restore BACKUP --archive TO` replays it.")
public final class ArchiveCommand extends OnCluster implements Callable<Integer> {
    /** Shorter trouble, such as a change of leader, is not worth a line. */
    private static final long QUIET_NANOS = Nanos.seconds(3);

    private static final long REPEAT_NANOS = Nanos.seconds(60);
    private static final long ONCE_GIVES_UP_NANOS = Nanos.seconds(30);

    @Parameters(
            paramLabel = "TO",
            arity = "0..1",
            converter = ShelfName.Brief.class,
            description = "A new or empty folder or s3://BUCKET/PREFIX, or this cluster's archive.")
    private @Nullable Shelf to;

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
        var tokenFile = Files.exists(folder.archiverTokenFile()) ? folder.archiverTokenFile() : folder.tokenFile();
        if (once && tokenFile.equals(folder.tokenFile())) {
            var _ = dir.clientSettings();
        }
        try (var loop = new CommandLoop();
                var _ = ArchiveWriter.lock(to, loop.exitStatus::completeExceptionally);
                var nodes = new HttpCluster(folder, tokenFile, loop)) {
            var progress = new Progress(loop, to.where(), new Keying(folder));
            // A new archive waits to learn its key. An old one goes on under its own, even while the log has no leader.
            var vault = to.isEmpty()
                    ? progress.vaultFor(nodes.awaitStanding(progress::onSetback))
                    : new Vault(folder.backupKeys(), null);
            var writer =
                    new ArchiveWriter(to, vault, cluster, UUID.randomUUID().toString(), ArchiveWriter.SEGMENT_BYTES);
            progress.writer = writer;
            new Archiver(loop, writer, nodes, folder.members(), progress).start();
            return loop.exitStatus.join();
        }
    }

    private final class Progress implements Archiver.Listener {
        private final CommandLoop loop;
        private final String where;
        private final Keying keying;
        private @Nullable ArchiveWriter writer;
        private long movedNanos;
        private long warnsNanos;
        private long warnsOfKeyNanos;
        private boolean hasWarned;

        Progress(CommandLoop loop, String where, Keying keying) {
            this.loop = loop;
            this.where = where;
            this.keying = keying;
            this.movedNanos = loop.nowNanos();
            this.warnsNanos = movedNanos + QUIET_NANOS;
            this.warnsOfKeyNanos = movedNanos;
        }

        Vault vaultFor(Answer.Standing standing) {
            return keying.vaultFor(standing.format(), standing.archives());
        }

        /** It takes the cluster's key as soon as the folder has it. To stop until then would lose what no key could bring back. */
        @Override
        public void onStanding(Answer.Standing standing) {
            var own = Objects.requireNonNull(writer);
            try {
                if (own.encryptUnder(vaultFor(standing))) {
                    say(
                            "The archive is encrypted under the cluster's key from here on. What it has already stays as it is");
                }
            } catch (Failure | UncheckedIOException | IOException e) {
                if (loop.nowNanos() - warnsOfKeyNanos >= 0) {
                    warnsOfKeyNanos = loop.nowNanos() + REPEAT_NANOS;
                    say("The archive goes on " + (own.isEncrypted() ? "under its old key: " : "unencrypted: ")
                            + e.getMessage());
                }
            }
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
            out().println("The archive in " + where + " has the log through "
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
                    where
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
