package ringwatch.tools.export;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import ringwatch.tools.cli.FreePorts;

/** A new PostgreSQL of the system's, on loopback and in a temporary folder. Closing it, or the JVM's end, removes both. */
public final class LocalPostgres implements AutoCloseable {
    private static final boolean ROOT = "root".equals(System.getProperty("user.name"));
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    private final Path programs = programs();
    private final Path folder = Files.createTempDirectory("ringwatch-postgres");
    private final Path log = folder.resolve("log");
    private final String password = UUID.randomUUID().toString();
    private final int port;
    private final List<String> settings;
    private final Thread atExit = new Thread(this::remove);
    private final List<Process> pools = new CopyOnWriteArrayList<>();
    private volatile Process server;

    /** Each setting is {@code name=value}. */
    public LocalPostgres(List<String> settings) throws IOException, InterruptedException {
        this.settings = settings;
        Runtime.getRuntime().addShutdownHook(atExit);
        Files.writeString(passwordFile(), password + "\n");
        if (ROOT) {
            var nobody = folder.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody");
            Files.setOwner(folder, nobody);
            Files.setOwner(passwordFile(), nobody);
        }
        var options = "-D data -U ringwatch -A scram-sha-256 --pwfile password -E UTF8 --no-locale --no-sync";
        if (run("initdb", List.of(options.split(" "))).waitFor() != 0) {
            throw new IOException("initdb failed: " + Files.readString(log));
        }
        port = FreePorts.oneForGood();
        start();
    }

    public Connection connect() throws SQLException {
        return DriverManager.getConnection(url(), "ringwatch", password);
    }

    String url() {
        return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=ringwatch";
    }

    /** Starts a PgBouncer that lends one connection to all its clients in turn, and gives its URL once it listens. */
    String pooledUrl(String mode) throws IOException, InterruptedException {
        int itsPort = FreePorts.oneForGood();
        Files.writeString(folder.resolve("users"), "\"ringwatch\" \"" + password + "\"\n");
        var settings = Files.writeString(folder.resolve(mode + ".ini"), """
                [databases]
                postgres = host=127.0.0.1 port=%d
                [pgbouncer]
                listen_addr = 127.0.0.1
                listen_port = %d
                unix_socket_dir =
                auth_type = scram-sha-256
                auth_file = users
                pool_mode = %s
                default_pool_size = 1
                server_login_retry = 1
                query_wait_timeout = 10
                """.formatted(port, itsPort, mode));
        var pool = run("/usr/sbin/pgbouncer", List.of(settings.toString()));
        pools.add(pool);
        while (!Files.readString(log).contains("listening on 127.0.0.1:" + itsPort)) {
            if (pool.waitFor(Duration.ofMillis(50))) {
                throw new IOException("PgBouncer did not start: " + Files.readString(log));
            }
        }
        return url().replace(":" + port, ":" + itsPort);
    }

    /** Writes a file into the server's data folder that only the server can read. */
    void putSecret(String name, byte[] content) throws IOException {
        var file = Files.write(folder.resolve("data").resolve(name), content);
        Files.setOwner(file, Files.getOwner(folder));
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    }

    /** The statements that make a schema again. */
    String dump(String schema) throws IOException, InterruptedException {
        var options = List.of("--inserts", "--no-owner", "-n", schema, "-f", "dump");
        var target = "host=127.0.0.1 port=%d user=ringwatch password=%s dbname=postgres".formatted(port, password);
        var program = programs.resolve("initdb").toRealPath().resolveSibling("pg_dump");
        if (run(
                                program.toString(),
                                Stream.concat(options.stream(), Stream.of(target))
                                        .toList())
                        .waitFor()
                != 0) {
            throw new IOException("pg_dump failed: " + Files.readString(log));
        }
        // Only psql knows the commands that begin with a backslash.
        return Files.readString(folder.resolve("dump")).replaceAll("(?m)^(\\\\|--).*\n", "");
    }

    Path passwordFile() {
        return folder.resolve("password");
    }

    String password() {
        return password;
    }

    /** Returns when it takes connections. */
    void start() throws IOException, InterruptedException {
        var options = new ArrayList<>(List.of("-D", "data", "-h", "127.0.0.1", "-p", "" + port, "-k", ""));
        settings.forEach(setting -> options.add("--" + setting));
        server = run("postgres", options);
        for (var end = Instant.now().plus(PATIENCE); ; Thread.sleep(100)) {
            try {
                connect().close();
                return;
            } catch (SQLException e) {
                if (!server.isAlive() || Instant.now().isAfter(end)) {
                    throw new IOException("PostgreSQL did not start: " + Files.readString(log), e);
                }
            }
        }
    }

    /** SIGKILL for every process. The first is stopped beforehand, so that it starts no other meanwhile. */
    void kill() throws IOException, InterruptedException {
        new ProcessBuilder("sh", "-c", "kill -STOP " + server.pid()).start().waitFor();
        var children = server.descendants().toList();
        children.forEach(ProcessHandle::destroyForcibly);
        for (var child : children) {
            while (child.info().command().isPresent()) {
                Thread.sleep(10);
            }
        }
        server.destroyForcibly().waitFor();
    }

    @Override
    public void close() {
        Runtime.getRuntime().removeShutdownHook(atExit);
        remove();
    }

    private void remove() {
        pools.forEach(pool -> pool.destroyForcibly().onExit().join());
        try {
            if (server != null) {
                run("pg_ctl", List.of("stop", "-D", "data", "-m", "immediate"))
                        .onExit()
                        .join();
                server.destroyForcibly().onExit().join();
            }
            try (var files = Files.walk(folder)) {
                for (var file : files.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(file);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** PostgreSQL's programs are meant for an account without privileges. */
    private Process run(String program, List<String> arguments) throws IOException {
        var line = new ArrayList<String>();
        if (ROOT) {
            line.addAll(List.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups"));
        }
        line.add(programs.resolve(program).toString());
        line.addAll(arguments);
        return new ProcessBuilder(line)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(log.toFile()))
                .start();
    }

    /** On the PATH, or else the newest where Debian keeps them. */
    private static Path programs() throws IOException {
        var debian = Path.of("/usr/lib/postgresql");
        try (var versions = Files.isDirectory(debian) ? Files.list(debian) : Stream.<Path>empty()) {
            return Stream.concat(
                            Stream.of(System.getenv("PATH").split(":")).map(Path::of),
                            versions.sorted(Comparator.reverseOrder()).map(version -> version.resolve("bin")))
                    .filter(bin -> Files.isExecutable(bin.resolve("initdb")))
                    .findFirst()
                    .orElseThrow(() -> new IOException("PostgreSQL is missing: sudo apt-get install postgresql"));
        }
    }
}
