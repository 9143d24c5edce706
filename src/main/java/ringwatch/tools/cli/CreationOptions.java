package ringwatch.tools.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.loop.Deadline;
import ringwatch.serve.backup.Origin;
import ringwatch.serve.backup.Replay;
import ringwatch.serve.shelf.Shelf;
import ringwatch.tools.command.Failure;
import ringwatch.tools.command.ShelfName;

/** The options that {@code up} and {@code init} share. All are fixed once the cluster exists. */
final class CreationOptions {
    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "Node I has the ten ports from P+10*I. Default: " + Blueprint.DEFAULT_BASE_PORT + ".")
    private @Nullable Integer basePort;

    @Option(
            names = "--currency",
            paramLabel = "C",
            converter = CurrencyCode.class,
            description = "The settlement currency. Default: EUR.")
    private @Nullable Currency currency;

    @Option(
            names = "--zone",
            paramLabel = "ZONE",
            description = "For times written without one, such as Europe/Berlin. Default: UTC.")
    private @Nullable ZoneId zone;

    @Option(
            names = "--rebuild-after",
            paramLabel = "DURATION",
            description = "How long a node may stay away before its copies are rebuilt elsewhere. Default: PT10M.")
    private @Nullable Duration rebuildAfter;

    @Option(
            names = "--deadline",
            paramLabel = "DURATION",
            description = "How long a transfer may take before it times out, up to PT10S. Default: PT0.15S.")
    private @Nullable Duration deadline;

    @Option(
            names = "--restore",
            paramLabel = "BACKUP",
            converter = ShelfName.class,
            description = "Start from a backup in a folder or at s3://BUCKET/PREFIX. Its currency and zone are kept.")
    private @Nullable Shelf restore;

    @Option(
            names = "--archive",
            paramLabel = "TO",
            converter = ShelfName.class,
            description = "With --restore: replay this archive of the log on top of the backup.")
    private @Nullable Shelf archive;

    @Mixin
    private KeyOption key = new KeyOption();

    @Option(
            names = "--until",
            paramLabel = "POSITION",
            description = "With --archive: the last position to restore. Default: its end.")
    private @Nullable Long until;

    /** With {@code onHosts}, a restore leaves each node's data to its host. */
    ClusterConfig create(ClusterFolder folder, Blueprint blueprint, boolean onHosts, PrintWriter err)
            throws IOException, InterruptedException, ExecutionException {
        if (restore == null) {
            return folder.create(blueprint);
        }
        var origin = key.originOf(restore, archive, err);
        var backup = origin.backup();
        var replayed = origin.restoreInto(folder, blueprint, requireNonNullElse(until, Replay.TO_THE_END), onHosts);
        var ledger =
                replayed.map(Replay.Survey::ledger).orElse(backup.snapshot().ledger());
        replayed.ifPresent(survey -> err.printf(
                Locale.ROOT,
                "The backup ends at position %d. With the archive it reaches position %d, as of %s.%n",
                backup.snapshot().ledger().lastPosition(),
                survey.ledger().lastPosition(),
                Instant.EPOCH.plus(survey.atMicros(), ChronoUnit.MICROS)));
        err.println("These tokens of the backup are disabled, since they may have been revoked after it was taken."
                + " Use `token enable` on those that are to work:");
        Stream.concat(ledger.grants().stream(), Stream.of(backup.snapshot().adminGrant()))
                .filter(grant -> !grant.isSession())
                .forEach(grant -> err.printf(
                        "  %s  %-7s  %s%n", grant.id(), grant.role().name().toLowerCase(Locale.ROOT), grant.name()));
        if (ledger.signIns() != null) {
            err.println("Likewise, nobody can sign in through the provider until you run `provider on`.");
        }
        if (ledger.policy().rules().onExpiry().isPresent()) {
            err.println("No hold expires until you set on_expiry again at /v1/rules."
                    + " First repeat the releases, rejections, reports and flags that came after the backup.");
        }
        return folder.config();
    }

    /** What is wrong with these options together. */
    Optional<String> mistake(boolean onHosts) {
        if (restore == null && (archive != null || onHosts)) {
            return Optional.of((onHosts ? "--on-hosts" : "--archive") + " needs --restore");
        }
        if (restore == null && key.file != null) {
            return Optional.of("--key needs --restore");
        }
        return until != null && archive == null ? Optional.of("--until needs --archive") : Optional.empty();
    }

    /** As {@code restore} takes them. */
    String originArguments() {
        return Objects.requireNonNull(restore).where()
                + (archive == null ? "" : " --archive " + archive.where())
                + key.words();
    }

    Blueprint blueprint(List<String> hosts, boolean tls, int logOnly) throws IOException {
        if (restore != null) {
            var snapshot = key.open(restore).snapshot();
            currency = kept("--currency", currency, Currency.getInstance(snapshot.currency()));
            zone = kept("--zone", zone == null ? null : zone.normalized(), ZoneId.of(snapshot.zone()));
        }
        return new Blueprint(
                hosts,
                requireNonNullElse(basePort, Blueprint.DEFAULT_BASE_PORT),
                tls,
                logOnly,
                requireNonNullElse(currency, Blueprint.DEFAULT_CURRENCY),
                requireNonNullElse(zone, ZoneOffset.UTC).normalized(),
                requireNonNullElse(rebuildAfter, Blueprint.DEFAULT_REBUILD_AFTER),
                0,
                deadline == null ? Deadline.USUAL : Deadline.of(deadline));
    }

    /** An option that differs from an existing cluster's is refused, not ignored. */
    void requireSameAs(ClusterFolder folder) throws IOException {
        var config = folder.config();
        if (restore != null
                && !new Origin(key.open(restore), archive)
                        .isThatOf(folder, requireNonNullElse(until, Replay.TO_THE_END))) {
            throw new Failure("A backup is restored only into a new cluster. Choose a new folder");
        }
        requireSame("--base-port", basePort, config.members().getFirst().port());
        requireSame("--currency", currency, config.currency());
        requireSame("--zone", zone == null ? null : zone.normalized(), config.zone());
        requireSame("--rebuild-after", rebuildAfter, config.rebuildAfter());
        requireSame("--deadline", deadline, config.deadline().length());
    }

    static void requireSame(String option, @Nullable Object given, Object actual) {
        if (given != null && !given.equals(actual)) {
            throw new Failure("This cluster was created with " + option + " " + actual + ", not " + given
                    + ". Leave the option out, or choose a new folder");
        }
    }

    private static <T> T kept(String option, @Nullable T given, T inBackup) {
        if (given != null && !given.equals(inBackup)) {
            throw new Failure(
                    "The backup has " + option + " " + inBackup + ", not " + given + ". Leave the option out");
        }
        return inBackup;
    }

    static final class CurrencyCode implements ITypeConverter<Currency> {
        @Override
        public Currency convert(String code) {
            try {
                return Currency.getInstance(code.toUpperCase(Locale.ROOT));
            } catch (IllegalArgumentException _) {
                throw new TypeConversionException("'" + code + "' is not an ISO 4217 code, such as EUR");
            }
        }
    }
}
