package ringwatch.tools.warmup;

import io.vertx.core.http.HttpVersion;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.Credentials;
import ringwatch.base.config.Tokens;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Invariant;
import ringwatch.base.model.Member;
import ringwatch.client.ClientSettings;
import ringwatch.client.RingwatchClient;
import ringwatch.cluster.leader.LeaderPoll;
import ringwatch.cluster.log.ratis.ElectionDrill;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Transport;
import ringwatch.node.Node;
import ringwatch.node.machine.NodeProcess;
import ringwatch.node.machine.RealMachine;
import ringwatch.node.machine.Warming;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.Author;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.api.ApiServer;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Rows;

/**
 * Runs a private cluster inside this process, with real stores in a scratch folder, and sends it transfers over HTTP.
 * It has four holders, of which two run: between them they hold every shard, and must ask each other for some.
 * A third member only tells the time, so that transfers can be stamped.
 */
public final class Rehearsal {
    private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
    private static final int PORT_OFFSET = 3;

    /** A member's log listens two ports up, so the five of the drill take the ports after the rehearsal's own. */
    private static final int DRILL_PORT_OFFSET = PORT_OFFSET - 1;

    private static final int SHARDS = 4;
    private static final int HOLDERS = 4;
    private static final double SCALE = 0.000_002;
    private static final int LINES = 20;

    /** One more each round, as the code gets quicker. */
    private static final int FIRST_AT_ONCE = 16;

    private static final int MOST_AT_ONCE = 80;

    /** It ends after the most rounds, or once it has had both enough and its time. */
    private static final int MOST_ROUNDS = 1000;

    /** Compilers count calls, not seconds. A busy machine gets this many times the time to make enough. */
    private static final int ENOUGH_ROUNDS = 300;

    private static final int OVERTIME = 2;

    /** A node that serves real banks takes longer still, if that is what so many rounds need. */
    private static final int FEWEST_TLS_ROUNDS = 200;

    private static final int TLS_OVERTIME = 3;

    /** All that is asked of a node with one core, which others are likely to be waiting for. */
    private static final int FEWEST_ROUNDS = 12;

    private static final long LOCAL_TIME_NANOS = Nanos.seconds(3);

    /** A node with TLS serves real banks, and has the ciphers to compile as well. */
    private static final long TLS_TIME_NANOS = Nanos.seconds(7);

    private static final int CORES_FOR_ENCORE = 4;

    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final String token = UUID.randomUUID().toString();
    private final Meridian data = new Meridian(1, SCALE);
    private final InProcessLog log = new InProcessLog();
    private final Map<Integer, Transport.Receiver> receivers = new ConcurrentHashMap<>();
    private final ClusterConfig config;
    private final Optional<Credentials> tls;
    private final Path folder;

    private Rehearsal(Member real, Optional<Credentials> tls, Path folder) {
        this.tls = tls;
        this.folder = folder;
        config = cast(real, PORT_OFFSET, 0);
    }

    private ClusterConfig cast(Member real, int firstPortOffset, int portStep) {
        var members = IntStream.range(0, ClusterConfig.LOG_SEATS)
                .mapToObj(
                        id -> new Member(id, real.host(), real.port() + firstPortOffset + id * portStep, id < HOLDERS))
                .toList();
        var tokenHash = Tokens.hash(token);
        return new ClusterConfig(
                UUID.randomUUID(),
                1,
                SHARDS,
                Currency.getInstance("EUR"),
                ZoneId.of("UTC"),
                members,
                tokenHash,
                Duration.ofDays(1));
    }

    /** Returns when it is over. If it fails, as on a full disk, the node is merely slower at first. */
    public static void run(Member real, Optional<Credentials> tls, Path scratchFolder, Warming warming) {
        long startNanos = System.nanoTime();
        try {
            FileUtils.deleteFully(scratchFolder);
            if (tls.isPresent()) {
                Preloading.loadAllBehind(NodeProcess.class);
            }
            var rehearsal = new Rehearsal(real, tls, scratchFolder);
            var drill = CompletableFuture.supplyAsync(
                    () -> rehearsal.drill(real),
                    task -> Thread.ofPlatform().name("drill").daemon().start(task));
            boolean wantsEncore = tls.isPresent() && Runtime.getRuntime().availableProcessors() >= CORES_FOR_ENCORE;
            var encore = new Encore(warming, wantsEncore, () -> {
                drill.join();
                // The first collection after so much compiling has a long pause, which no transfer should meet.
                System.gc();
            });
            int rounds = rehearsal.play(encore);
            int terms = drill.join();
            FileUtils.deleteFully(scratchFolder);
            encore.letBeReady();
            LOG.info(
                    "Warmed up on {} made-up transfers and {} elections in {}",
                    rounds * 2 * LINES,
                    terms,
                    Duration.ofNanos(System.nanoTime() - startNanos));
        } catch (IOException | URISyntaxException | ClassNotFoundException | LinkageError | RuntimeException e) {
            LOG.warn("The warm-up failed, so this node's first transfers may time out", e);
        }
    }

    /** Only for a node that serves real banks and has a core to spare. Any may be given a seat, and so come to lead. */
    private int drill(Member real) {
        if (tls.isEmpty() || Runtime.getRuntime().availableProcessors() == 1) {
            return 0;
        }
        try {
            return ElectionDrill.run(cast(real, DRILL_PORT_OFFSET, 1), tls, folder.resolve("drill"));
        } catch (IOException | RuntimeException e) {
            LOG.warn("The drill of elections failed, so this node may be slow to take the lead", e);
            return 0;
        }
    }

    private int play(Encore encore) throws URISyntaxException {
        var self = config.members().getFirst();
        var url = new URI(tls.isPresent() ? "https" : "http", null, self.host(), self.port(), null, null, null);
        try (var first = machine(0);
                var second = machine(1)) {
            LeaderPoll.onlyTellTime(new Mesh(2, new InProcessTransport(2, receivers)), first::wallMicros);
            var node = new Node(config, 0, first);
            node.start();
            new Node(config, 1, second).start();
            var settings =
                    new ClientSettings(List.of(url), token, tls.map(Credentials::authority)).withRetryFor(PATIENCE);
            try (var _ = ApiServer.start(config, self, tls, node, node.metrics(), first.heap());
                    var client = new RingwatchClient(settings);
                    var plainClient = new RingwatchClient(settings, HttpVersion.HTTP_1_1)) {
                var author = new Author(config.adminTokenHash(), System.nanoTime(), () -> true);
                var loaded = node.intake()
                        .load(new Chunk("", 0), new Amendment(data.events().toList(), author))
                        .orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS)
                        .join();
                Invariant.check(loaded instanceof Receipt.Loaded, "the made-up data is loaded: " + loaded);
                return submit(client, new ExtraTraffic(plainClient), encore);
            }
        }
    }

    private int submit(RingwatchClient client, ExtraTraffic extras, Encore encore) {
        long startNanos = System.nanoTime();
        var slots = new Semaphore(FIRST_AT_ONCE);
        var story = extras.scrape().thenCompose(_ -> extras.play(0));
        int round = 0;
        for (; goesOn(round, System.nanoTime() - startNanos) || restsForMore(encore); round++) {
            slots.release(FIRST_AT_ONCE + round < MOST_AT_ONCE ? 1 : 0);
            if (story.isDone() && !story.isCompletedExceptionally()) {
                story = extras.play(round + 1);
            }
            var transfers = LongStream.range(2L * LINES * round, 2L * LINES * (round + 1))
                    .mapToObj(index -> Rows.json(data.live(index), config.currency()))
                    .toList();
            var requests = transfers.subList(0, LINES).stream()
                    .<Supplier<CompletableFuture<?>>>map(one -> () -> client.submit(one));
            for (var request : Stream.concat(
                            requests, Stream.of(() -> client.submitLines(transfers.subList(LINES, 2 * LINES))))
                    .toList()) {
                slots.acquireUninterruptibly();
                var _ = request.get().whenComplete((_, _) -> slots.release());
            }
        }
        story.join();
        slots.acquireUninterruptibly(Math.min(MOST_AT_ONCE, FIRST_AT_ONCE + round));
        return round;
    }

    private static boolean restsForMore(Encore encore) {
        boolean goesOn = encore.goesOn(System.nanoTime());
        LockSupport.parkNanos(Encore.REST_NANOS);
        return goesOn;
    }

    private boolean goesOn(int round, long spentNanos) {
        long timeNanos = tls.isPresent() ? TLS_TIME_NANOS : LOCAL_TIME_NANOS;
        return round < FEWEST_ROUNDS || (round < MOST_ROUNDS && spentNanos < timeNanos * overtime(round));
    }

    private int overtime(int round) {
        if (round >= ENOUGH_ROUNDS || Runtime.getRuntime().availableProcessors() == 1) {
            return 1;
        }
        return tls.isPresent() && round < FEWEST_TLS_ROUNDS ? TLS_OVERTIME : OVERTIME;
    }

    private RealMachine machine(int id) {
        Consumer<Throwable> onFailure = failure -> LOG.warn("The warm-up failed", failure);
        // Its log is in memory, so no volume limits it.
        return new RealMachine(
                        folder.resolve("node-" + id),
                        new InProcessTransport(id, receivers),
                        log,
                        () -> Long.MAX_VALUE,
                        () -> false,
                        () -> true,
                        false,
                        onFailure)
                .namingThreads("rehearsal-");
    }
}
