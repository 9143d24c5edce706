package ringwatch.tools.warmup;

import io.vertx.core.http.HttpVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Currency;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.Credentials;
import ringwatch.base.config.Tokens;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Invariant;
import ringwatch.base.model.Member;
import ringwatch.client.ClientSettings;
import ringwatch.client.RingwatchClient;
import ringwatch.cluster.leader.LeaderPoll;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.node.Node;
import ringwatch.node.Pace;
import ringwatch.node.machine.RealMachine;
import ringwatch.node.machine.TcpTransport;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.Author;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.api.ApiServer;

/**
 * A private cluster inside this process, with real sockets, and real stores in a scratch folder. It has four holders, of which two run:
 * between them they hold every shard, and must ask each other for some. A third only tells the time, so that transfers can be stamped.
 */
final class Stage implements AutoCloseable {
    static final Currency CURRENCY = Currency.getInstance("EUR");
    static final Duration PATIENCE = Duration.ofSeconds(30);

    /** The log and the metrics tell its threads from the real node's by this. */
    static final String THREAD_PREFIX = "rehearsal-";

    static final int NODES = 2;

    /** Of the real node's ten ports, the drill of elections has those between these. */
    private static final int HTTP_PORT_OFFSET = 3;

    private static final int UNUSED_PORT_OFFSET = 9;

    private static final int SHARDS = 4;
    private static final int HOLDERS = 4;

    final InProcessLog log = new InProcessLog();

    private final String token = UUID.randomUUID().toString();
    private final Member real;
    private final Optional<Credentials> tls;
    private final List<RealMachine> machines = new ArrayList<>();
    private final Deque<Runnable> closers = new ArrayDeque<>();
    private final CompletableFuture<Void> failed = new CompletableFuture<>();

    Stage(Member real, Optional<Credentials> tls) {
        this.real = real;
        this.tls = tls;
    }

    /** Of made-up members on the real one's host, with these first ports. */
    static ClusterConfig cast(Member real, List<Integer> ports, String token) {
        var members = IntStream.range(0, ports.size())
                .mapToObj(id -> new Member(id, real.host(), ports.get(id), id < HOLDERS))
                .toList();
        return new ClusterConfig(
                UUID.randomUUID(),
                1,
                SHARDS,
                CURRENCY,
                ZoneId.of("UTC"),
                members,
                Tokens.hash(token),
                Duration.ofDays(1));
    }

    /** Returns once it has the data. */
    void open(Path folder, List<Event> data) throws IOException {
        var config = cast(real, choosePorts(), token);
        var transports = IntStream.rangeClosed(0, NODES)
                .mapToObj(id -> new TcpTransport(config.id(), config.members().get(id), tls, THREAD_PREFIX))
                .peek(transport -> closers.push(transport::close))
                .toList();
        var nodes = new ArrayList<Node>();
        for (int id = 0; id < NODES; id++) {
            machines.add(machine(folder.resolve("node-" + id), id, transports.get(id)));
            closers.push(machines.getLast()::close);
            nodes.add(new Node(config, id, machines.getLast()));
            nodes.getLast().start();
        }
        transports.getLast().meet(config.members());
        LeaderPoll.onlyTellTime(new Mesh(NODES, transports.getLast()), machines.getFirst()::wallMicros);

        var first = nodes.getFirst();
        var self = new Member(0, real.host(), real.port() + HTTP_PORT_OFFSET, true);
        closers.push(ApiServer.start(
                config, self, tls, first, first.metrics(), machines.getFirst().heap())::close);
        var author = new Author(config.adminTokenHash(), System.nanoTime(), () -> true);
        var loaded = first.intake()
                .load(new Chunk("", 0), new Amendment(data, author))
                .orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS)
                .join();
        Invariant.check(loaded instanceof Receipt.Loaded, "the made-up data is loaded: " + loaded);
    }

    /** Of the first node. It closes with the stage. */
    RingwatchClient client(HttpVersion version, Duration retryFor) throws URISyntaxException {
        var scheme = tls.isPresent() ? "https" : "http";
        var url = new URI(scheme, null, real.host(), real.port() + HTTP_PORT_OFFSET, null, null, null);
        var settings = new ClientSettings(List.of(url), token, tls.map(Credentials::authority));
        var client = new RingwatchClient(settings.withRetryFor(retryFor), version);
        closers.push(client::close);
        return client;
    }

    /** Holds up those loops of a node whose names begin so. */
    void stall(int node, String loops, long nanos) {
        long endNanos = System.nanoTime() + nanos;
        machines.get(node)
                .loopsNamed(loops)
                .forEach(loop -> loop.execute(() -> {
                    while (endNanos - System.nanoTime() > 0) {
                        LockSupport.parkNanos(endNanos - System.nanoTime());
                    }
                }));
    }

    boolean hasFewCores() {
        return machines.getFirst().pace().equals(Pace.THRIFTY);
    }

    /** Throws what has stopped one of its loops, if anything has. */
    void requireSound() {
        failed.getNow(null);
    }

    @Override
    public void close() {
        closers.forEach(Runnable::run);
    }

    /** The members that run listen to each other on any free ports. A member does that one port above its first. */
    private List<Integer> choosePorts() throws IOException {
        var host = InetAddress.getByName(real.host());
        try (var first = new ServerSocket(0, 1, host);
                var second = new ServerSocket(0, 1, host);
                var third = new ServerSocket(0, 1, host)) {
            int unused = real.port() + UNUSED_PORT_OFFSET;
            return IntStream.of(first.getLocalPort(), second.getLocalPort(), third.getLocalPort(), unused, unused)
                    .mapToObj(meshPort -> meshPort - 1)
                    .toList();
        }
    }

    /** Its log is in memory, so no volume limits it. */
    private RealMachine machine(Path folder, int id, TcpTransport transport) {
        return new RealMachine(
                        folder,
                        transport,
                        log.of(id),
                        () -> Long.MAX_VALUE,
                        () -> false,
                        () -> true,
                        false,
                        failed::completeExceptionally)
                .namingThreads(THREAD_PREFIX);
    }
}
