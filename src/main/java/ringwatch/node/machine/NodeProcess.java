package ringwatch.node.machine;

import io.prometheus.metrics.instrumentation.jvm.JvmMetrics;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.config.Credentials;
import ringwatch.base.files.Volume;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Member;
import ringwatch.base.net.Addresses;
import ringwatch.base.wire.Formats;
import ringwatch.base.wire.Release;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.log.RestoredLog;
import ringwatch.cluster.log.ratis.Founding;
import ringwatch.cluster.log.ratis.MisjudgedLog;
import ringwatch.cluster.log.ratis.RatisLog;
import ringwatch.node.Node;
import ringwatch.node.upgrade.Respelling;
import ringwatch.node.upgrade.Upgrade;
import ringwatch.serve.api.ApiServer;
import ringwatch.store.Damaged;
import ringwatch.store.disk.FolderDisk;
import ringwatch.store.disk.GraphFolder;

/**
 * Runs one node until the process ends. If its copies turn out damaged or too old, it sets them aside and starts again
 * from the other nodes. Any other failure ends the process at once, and the next start recovers.
 */
public final class NodeProcess {
    private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
    private static final long WATCH_NANOS = Nanos.millis(50);
    private static final long SETTINGS_NANOS = Nanos.seconds(1);
    private static final int LOOKS_BEFORE_WARNING = 3;

    /** Requests that are on their way at a stop get this long to be let in, which spares them a refusal. */
    private static final long LAST_REQUESTS_MILLIS = 100;

    private static final long STOP_MILLIS = 4000;

    /** Each running node calls a port that has opened within this time. */
    private static final long GREETINGS_MILLIS = 2000;

    private final ClusterFolder folder;
    private final ClusterConfig config;
    private final Member self;
    private final List<Member> members;

    /** Whether the whole cluster runs on this machine. */
    private final boolean hasAllNodes;

    private final Path data;
    private final Optional<Credentials> tls;
    private final CertificateWatch certificates;
    private final FieldNamesWatch fieldNames;
    private final Warming warming = new Warming(System.nanoTime());
    private volatile Runnable windDown = () -> {};
    private volatile List<Member> added;
    private int unreadableLooks;
    private Map<Integer, Long> freshLosses = Map.of();

    public NodeProcess(ClusterFolder folder, int id, Path data) {
        this.folder = folder;
        this.data = data;
        config = folder.config();
        added = folder.added();
        self = folder.member(id);
        members = folder.members();
        hasAllNodes = members.stream().allMatch(member -> member.host().equals(self.host()));
        tls = folder.credentials(id);
        certificates = new CertificateWatch(tls, self);
        fieldNames = new FieldNamesWatch(folder);
    }

    /** Never returns. The node is not ready until {@code warmUp}, which runs beside its start, has ended or says so. */
    public void run(Consumer<Warming> warmUp) throws IOException, InterruptedException {
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> halt(failure));
        try (var own = new DataFolder(data)) {
            if (tls.isEmpty() && !Addresses.own(self.host()).isLoopbackAddress()) {
                throw new IOException(
                        "A node listens on " + self.host() + " only with the credentials that `ringwatch init` makes");
            }
            LOG.info("Node {} starts with Ringwatch {}", self.id(), Release.VERSION);
            if (hasAllNodes && members.contains(self)) {
                Affinity.keepToPart(members.indexOf(self), members.size());
            }
            Compilers.restrain();
            var transport = new TcpTransport(config.id(), self, tls);
            var logFolder = data.resolve("log").toAbsolutePath();
            if (own.format() < Formats.WRITTEN.oldest() && Files.exists(logFolder)) {
                refuseBesideOtherReleases(transport);
            }
            if (own.isOpenToFormat3()) {
                refuseHalfRespelt();
                MisjudgedLog.putBack(logFolder, config.id());
            }
            IntConsumer onFormat = format -> raise(own, transport, format);
            onFormat.accept(Formats.WRITTEN.oldest());
            var graph = new GraphFiles(data.resolve(GraphFolder.NAME));
            var pulse = new Pulse(logFolder, graph.folder, Instant.now().getEpochSecond());
            Thread.ofPlatform().name("pulse").daemon().start(() -> keep(pulse));
            Thread.ofPlatform().name("warm-up").daemon().start(() -> {
                warmUp.accept(warming);
                warming.onWarm();
            });
            var ratis = RatisLog.open(
                    config.knowing(added),
                    self.id(),
                    logFolder,
                    tls,
                    Founding.of(folder.foundingMarker(self.id()), data),
                    NodeProcess::halt);
            Runtime.getRuntime().addShutdownHook(new Thread(() -> onTerminated(ratis), "stop"));
            // An empty or old disk knows of no removal until it has caught up.
            transport.shutOut(folder.left());
            ratis.shutOut(folder.left());
            ReplicatedLog log = config.restoredFrom() == null ? ratis : new RestoredLog(ratis);
            graph.resumeSalvage();
            while (true) {
                var aside = new AsideWatch(graph.aside, Volume::of, config.shards(), System.nanoTime());
                var end = serve(aside, onFormat, onFailure -> {
                    if (config.mayHaveOldNames()) {
                        respell(graph.folder);
                    }
                    return new RealMachine(
                            graph.folder.root(),
                            transport,
                            log,
                            Volume.of(logFolder),
                            aside::isInTheWay,
                            warming::isWarm,
                            hasAllNodes,
                            onFailure);
                });
                if (end instanceof Damaged damage) {
                    // A salvage can take minutes, and orders nothing meanwhile.
                    log.handOver();
                    graph.onDamaged(damage);
                }
                System.gc(); // Gives back what a start had loaded before it met damage.
            }
        }
    }

    /** On a thread of its own, since the log takes entries also while the stores are opened or set aside. */
    private static void keep(Pulse pulse) {
        try {
            while (true) {
                pulse.beat(Instant.now().getEpochSecond());
                LockSupport.parkNanos(WATCH_NANOS);
            }
        } catch (IOException e) {
            halt(e);
        }
    }

    private static void raise(DataFolder own, TcpTransport transport, int format) {
        try {
            own.raiseTo(format);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        transport.require(own.format());
    }

    /** A node that is upgraded by mistake while the others run can then still go back to its release. */
    private void refuseBesideOtherReleases(TcpTransport transport) throws IOException, InterruptedException {
        Thread.sleep(GREETINGS_MILLIS);
        var left = folder.left();
        var unmet = transport.unmet(node -> !left.contains(node));
        if (!unmet.isEmpty()) {
            throw new IOException(unmet + ". Stop all nodes, and then start them with this release. Nothing in " + data
                    + " was changed");
        }
    }

    /** While the earlier release can still open the folder, and finish. */
    private void refuseHalfRespelt() throws IOException {
        var edges = new GraphFolder(data.resolve(GraphFolder.NAME)).edges();
        try {
            if (Files.isDirectory(edges)) {
                Respelling.requireNoneHalfDone(new FolderDisk(edges));
            }
        } catch (Damaged _) {
            // The start meets it again, and sets the stores aside.
        }
    }

    /** Returns why this start has ended: damage, or an upgrade's wish to start again. */
    private Throwable serve(
            AsideWatch aside, IntConsumer onFormat, Function<Consumer<Throwable>, RealMachine> newMachine) {
        var end = new CompletableFuture<Throwable>();
        Consumer<Throwable> onFailure = failure -> {
            if (failure instanceof Damaged || failure instanceof Upgrade.RestartWanted) {
                end.complete(failure);
            } else if (!end.isDone()) {
                halt(failure);
            }
        };
        try (var machine = newMachine.apply(onFailure)) {
            var node = new Node(config, self.id(), machine);
            followSettings(node);
            node.setFieldNames(fieldNames.latest());
            var settings = machine.loop("settings");
            settings.every(SETTINGS_NANOS, () -> node.setFieldNames(fieldNames.latest()));
            settings.every(SETTINGS_NANOS, () -> followSettings(node));
            JvmMetrics.builder().register(node.metrics());
            node.metrics().register(new KernelCounts());
            try (var api = ApiServer.start(config, self, tls, node, node.metrics(), machine.heap())) {
                certificates.show(node.metrics());
                settings.every(SETTINGS_NANOS, certificates::look);
                node.introduce(added);
                node.recallLosses(freshLosses);
                node.onFormat(onFormat);
                node.start();
                var watched = machine.loops();
                var recorder = new FlightRecorder(data, machine.loop("recorder"), watched, node::status);
                node.tellProgress(FlightRecord.LINE_NANOS / 2, progress -> {
                    recorder.onProgress(progress);
                    warming.onProgress(progress, System.nanoTime());
                });
                recorder.start();
                settings.execute(TimeSlices::shorten);
                settings.every(TimeSlices.REPEAT_NANOS, TimeSlices::shorten);
                windDown = () -> stop(node, api);
                // Until now the transport and the log led to any earlier start, with its memory and its open runs.
                System.gc();
                watch(node, aside, end);
                freshLosses = node.freshLosses();
                return end.join();
            } finally {
                // The library keeps every registry that has had the JVM's metrics, and the gauges lead to all stores.
                node.metrics().clear();
            }
        } catch (Damaged damaged) {
            return damaged;
        } finally {
            windDown = () -> {};
        }
    }

    /** Comes before the machine, which takes the stores for itself. */
    private void respell(GraphFolder graph) {
        // Its runs stay on disk, since the machine is about to copy them all.
        var disk = new FolderDisk(graph.edges(), 0);
        if (Respelling.prepare(config, disk)) {
            try (var facts = GraphFiles.openFacts(graph, Runtime.getRuntime().maxMemory() / 4)) {
                Respelling.run(config, self.id(), disk, facts);
            }
        }
    }

    /** A node that was away while all that it knew were replaced can catch up only from those that were added. */
    private void followSettings(Node node) {
        try {
            var now = new ClusterFolder(folder.dir());
            if (now.config().id().equals(config.id())) {
                node.setFolderSecrets(now.secrets());
                var listed = now.added();
                if (!listed.equals(added)) {
                    added = listed;
                    node.introduce(listed);
                }
            }
            unreadableLooks = 0;
        } catch (IllegalArgumentException | UncheckedIOException e) {
            // They are unreadable for a moment while someone copies them here.
            if (++unreadableLooks == LOOKS_BEFORE_WARNING) {
                LOG.warn(
                        "Cannot read cluster.json or nodes.json. The old settings stay, and this node could not start again: {}",
                        e.toString());
            }
        }
    }

    /** Runs on SIGTERM, and the process ends when it returns. */
    private void onTerminated(RatisLog log) {
        windDown.run();
        isDoneWithin(CompletableFuture.runAsync(log::leave, Thread.ofPlatform().daemon()::start), STOP_MILLIS);
    }

    private void stop(Node node, ApiServer api) {
        LOG.info("Node {} is stopping", self.id());
        var drained = api.drain();
        isDoneWithin(drained, LAST_REQUESTS_MILLIS);
        boolean finished = isDoneWithin(CompletableFuture.allOf(drained, node.stop()), STOP_MILLIS);
        LOG.info("Node {} has stopped{}", self.id(), finished ? "" : " with work left, which its next start redoes");
    }

    private static boolean isDoneWithin(CompletableFuture<?> work, long millis) {
        return work.thenApply(_ -> true)
                .completeOnTimeout(false, millis, TimeUnit.MILLISECONDS)
                .join();
    }

    private void watch(Node node, AsideWatch aside, CompletableFuture<?> until) {
        var statusLog = new StatusLog(
                config.rebuildAfter(), (level, text) -> LOG.atLevel(level).log(text));
        while (!until.isDone()) {
            if (node.status().ready() && node.format() < Formats.WRITTEN.oldest()) {
                // Any leader of this release would have raised it.
                throw new IllegalStateException("The cluster is still in format " + node.format()
                        + ". Start this node with the others' release, and run `upgrade --finish` with that first");
            }
            statusLog.note(node.status(), node.peers(), node.placement().staying());
            aside.look(node.status(), node.peers(), System.nanoTime());
            LockSupport.parkNanos(WATCH_NANOS);
        }
    }

    private static void halt(Throwable failure) {
        LOG.error("Stopping at once. Nothing saved is lost; start the node again once the cause is gone.", failure);
        Runtime.getRuntime().halt(1);
    }
}
