package ringwatch.tools.bench;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import ringwatch.tools.export.LocalPostgres;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Part;

/** The baseline's PostgreSQL: its settings, and how it is filled. A transfer of history has its index as its id. */
final class BaselineDatabase {
    private static final Path SQL = Path.of("bench", "postgres");
    private static final byte[] COPY_HEADER =
            "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(StandardCharsets.ISO_8859_1);
    private static final byte[] COPY_TRAILER = {-1, -1};
    private static final int ROW_BYTES = 54;
    private static final int CHUNK_ROWS = 250_000;
    private static final int INDEX_BYTES_PER_TRANSFER = 160;

    private BaselineDatabase() {}

    /** Commits are forced to disk. The buffers hold every index, if a third of the memory is enough for that. */
    static LocalPostgres start(Meridian meridian, int clients, int hubDegree) throws IOException, InterruptedException {
        long memory =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        long buffers = Math.min(memory / 3, (256 << 20) + meridian.size(Part.HISTORY) * INDEX_BYTES_PER_TRANSFER);
        return new LocalPostgres(List.of(
                "shared_buffers=" + (buffers >> 20) + "MB",
                "max_connections=" + (clients + 10),
                "wal_level=minimal",
                "max_wal_senders=0",
                "max_wal_size=8GB",
                "checkpoint_timeout=30min",
                "work_mem=64MB",
                "maintenance_work_mem=1GB",
                "max_parallel_maintenance_workers=4",
                "random_page_cost=1.1",
                "jit=off",
                "baseline.hub_degree=" + hubDegree));
    }

    static void load(LocalPostgres server, Meridian meridian) throws IOException, SQLException {
        try (var connection = server.connect();
                var statement = connection.createStatement()) {
            // Filled in the transaction that creates it, a table needs no log and no vacuum.
            statement.execute(
                    "BEGIN; CREATE TABLE transfer (id bigint, payer int, payee int, amount bigint, at bigint)");
            copyHistory(connection, meridian);
            statement.execute("COMMIT");
            statement.execute(Files.readString(SQL.resolve("indexes.sql")));
            statement.execute(Files.readString(SQL.resolve("ring.sql")));
            statement.execute("VACUUM ANALYZE hub, hub_leg");
            statement.execute("CHECKPOINT");
        }
    }

    private static void copyHistory(Connection connection, Meridian meridian) throws SQLException {
        var copy = connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY transfer FROM STDIN (FORMAT binary, FREEZE)");
        var ready = COPY_HEADER;
        for (long first = 0; first < meridian.size(Part.HISTORY); first += CHUNK_ROWS) {
            long from = first;
            var next = CompletableFuture.supplyAsync(() -> chunk(meridian, from));
            copy.writeToCopy(ready, 0, ready.length);
            ready = next.join();
        }
        copy.writeToCopy(ready, 0, ready.length);
        copy.writeToCopy(COPY_TRAILER, 0, COPY_TRAILER.length);
        copy.endCopy();
    }

    /** Each row is its number of fields, then each field's length and value. */
    private static byte[] chunk(Meridian meridian, long first) {
        int rows = (int) Math.min(CHUNK_ROWS, meridian.size(Part.HISTORY) - first);
        var bytes = new byte[rows * ROW_BYTES];
        IntStream.range(0, rows).parallel().forEach(i -> {
            var leg = meridian.historyLeg(first + i);
            var row = ByteBuffer.wrap(bytes, i * ROW_BYTES, ROW_BYTES).putShort((short) 5);
            row.putInt(Long.BYTES).putLong(first + i);
            row.putInt(Integer.BYTES).putInt((int) leg.payer());
            row.putInt(Integer.BYTES).putInt((int) leg.payee());
            row.putInt(Long.BYTES).putLong(leg.amountMinor());
            row.putInt(Long.BYTES).putLong(leg.timeMicros());
        });
        return bytes;
    }
}
