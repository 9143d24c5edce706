package ringwatch.serve.api;

import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import ringwatch.base.config.Lineage;
import ringwatch.base.input.BadInput;
import ringwatch.serve.Service;
import ringwatch.serve.backup.Backup;
import ringwatch.serve.backup.Cursor;
import ringwatch.serve.backup.PackedPart;
import ringwatch.serve.backup.Part;
import ringwatch.serve.backup.Snapshot;

/** What the {@code backup} command speaks: the ledger at one moment, and then each shard in pages. */
record BackupRoutes(Service service, Lineage lineage) {
    private static final String BINARY = "application/octet-stream";
    private static final long PAGE_BYTES = 2 << 20;

    void addTo(Routes routes) {
        routes.add("GET", "/v1/backup", Access.ADMIN, this::snapshot);
        routes.add("GET", "/v1/backup/lineage", Access.ADMIN, _ -> showLineage());
        routes.add("GET", "/v1/backup/{cursor}", Access.ADMIN, this::part);
    }

    /** A backup asks again and again, to show that it runs even while it takes no page. */
    private CompletionStage<Reply> showLineage() {
        service.controls().putOffErasing();
        return CompletableFuture.completedFuture(Reply.ok(BINARY, Backup.LINEAGE.seal(lineage)));
    }

    private CompletionStage<Reply> snapshot(Call call) {
        if (!lineage.equals(Lineage.NONE) && !"true".equals(call.query("with_lineage"))) {
            throw new BadInput(
                    "with_lineage: the backup of a restored cluster needs its lineage. Use this release's backup command");
        }
        var id = Objects.requireNonNullElseGet(
                call.query("id"), () -> UUID.randomUUID().toString());
        if (!id.matches("[0-9a-f-]{1,36}")) {
            throw new BadInput("id", id, "a UUID in small letters");
        }
        return call.read(service.controls().noteBackup(id, call.caller().tokenHash()), isNoted -> isNoted)
                .thenCompose(isNoted -> {
                    if (!isNoted) {
                        throw Problem.unavailable("the log has not taken note of the backup");
                    }
                    return call.read(
                            service.controls().snapshot(), found -> Reply.ok(BINARY, Snapshot.SEALED.seal(found)));
                });
    }

    private CompletionStage<Reply> part(Call call) {
        var text = call.parameter("cursor");
        Supplier<RuntimeException> bad =
                () -> new BadInput("cursor", text, "one from a backup of this cluster, by this release");
        var cursor = Cursor.parse(text).orElseThrow(bad);
        boolean isPacked = "true".equals(call.query("packed"));
        call.reserve(PAGE_BYTES);
        return call.read(
                service.controls().part(cursor),
                bad,
                found -> Reply.ok(
                        BINARY, isPacked ? PackedPart.SEALED.seal(PackedPart.of(found)) : Part.SEALED.seal(found)));
    }
}
