package ringwatch.tools.warmup;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.Credentials;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Member;
import ringwatch.cluster.log.ratis.ElectionDrill;
import ringwatch.node.machine.NodeProcess;
import ringwatch.node.machine.Warming;
import ringwatch.tools.generate.Meridian;

/** Sends {@link Traffic} to a {@link Stage}, with {@link Mishaps} among it, until the node is warm. It then goes on as an {@link Encore}. */
public final class Rehearsal {
    private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);

    /** A member's log listens two ports up, so the five of the drill take the ports after the stage's own. */
    private static final int DRILL_PORT_OFFSET = 2;

    private static final double SCALE = 0.000_002;

    /** Java counts the branches of a method only once that has been called some hundred times. */
    private static final int ROUNDS_BEFORE_MISHAPS = 60;

    /** In an encore. Every third time they are long. */
    private static final int ROUNDS_BETWEEN_MISHAPS = 300;

    private static final long LOOK_NANOS = Nanos.millis(200);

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

    private final Meridian data = new Meridian(1, SCALE);
    private final Member real;
    private final Optional<Credentials> tls;
    private final Path folder;

    Rehearsal(Member real, Optional<Credentials> tls, Path folder) {
        this.real = real;
        this.tls = tls;
        this.folder = folder;
    }

    /** Returns when it is over. If it fails, as on a full disk, the node is merely slower at first. */
    public static void run(Member real, Optional<Credentials> tls, Path scratchFolder, Warming warming) {
        try {
            new Rehearsal(real, tls, scratchFolder).run(warming);
        } catch (IOException | URISyntaxException | ClassNotFoundException | LinkageError | RuntimeException e) {
            LOG.warn("The warm-up failed, so this node's first transfers may time out", e);
        }
    }

    private void run(Warming warming) throws IOException, URISyntaxException, ClassNotFoundException {
        long startNanos = System.nanoTime();
        FileUtils.deleteFully(folder);
        if (tls.isPresent()) {
            Preloading.loadAllBehind(NodeProcess.class);
        }
        var drill = CompletableFuture.supplyAsync(
                this::drill, task -> Thread.ofPlatform().name("drill").daemon().start(task));
        boolean wantsEncore = tls.isPresent() && Runtime.getRuntime().availableProcessors() >= CORES_FOR_ENCORE;
        var encore = new Encore(warming, wantsEncore, () -> {
            drill.join();
            // The first collection after so much compiling has a long pause, which no transfer should meet.
            System.gc();
        });
        var tally = perform((stage, traffic) -> {
            playUntilWarm(stage, traffic);
            playEncore(stage, traffic, encore);
        });
        int terms = drill.join();
        FileUtils.deleteFully(folder);
        encore.letBeReady();
        LOG.info(
                "Warmed up on {} made-up transfers, with {} timeouts, {} refusals and {} elections, in {}",
                tally.transfers(),
                tally.timeouts(),
                tally.refusals(),
                terms,
                Duration.ofNanos(System.nanoTime() - startNanos));
        for (var cue = Encore.Cue.WAIT; cue != Encore.Cue.END; cue = encore.cue(System.nanoTime())) {
            if (cue == Encore.Cue.PLAY) {
                perform((stage, traffic) -> playEncore(stage, traffic, encore));
                FileUtils.deleteFully(folder);
            }
            LockSupport.parkNanos(LOOK_NANOS);
        }
    }

    /** On a new stage. */
    Traffic.Tally perform(BiConsumer<Stage, Traffic> play) throws IOException, URISyntaxException {
        try (var stage = new Stage(real, tls)) {
            stage.open(folder, data.events().toList());
            var traffic = new Traffic(stage, data);
            play.accept(stage, traffic);
            stage.requireSound();
            traffic.awaitAnswers();
            return traffic.tally();
        }
    }

    /** Only for a node that serves real banks and has a core to spare. Any may be given a seat, and so come to lead. */
    private int drill() {
        if (tls.isEmpty() || Runtime.getRuntime().availableProcessors() == 1) {
            return 0;
        }
        var ports = IntStream.range(0, ClusterConfig.LOG_SEATS)
                .mapToObj(id -> real.port() + DRILL_PORT_OFFSET + id)
                .toList();
        try {
            return ElectionDrill.run(
                    Stage.cast(real, ports, UUID.randomUUID().toString()), tls, folder.resolve("drill"));
        } catch (IOException | RuntimeException e) {
            LOG.warn("The drill of elections failed, so this node may be slow to take the lead", e);
            return 0;
        }
    }

    /** With few cores a node has little or no optimised code to lose, and the mishaps would cost it much of its rehearsal. */
    private void playUntilWarm(Stage stage, Traffic traffic) {
        long startNanos = System.nanoTime();
        boolean owesMishaps = !stage.hasFewCores();
        while (goesOn(traffic.roundsDecided(), System.nanoTime() - startNanos)) {
            traffic.sendRound();
            if (owesMishaps && traffic.roundsDecided() >= ROUNDS_BEFORE_MISHAPS) {
                owesMishaps = false;
                new Mishaps(stage, traffic, () -> true).playAll(Mishaps.SHORT_NANOS);
            }
        }
    }

    private static void playEncore(Stage stage, Traffic traffic, Encore encore) {
        BooleanSupplier goesOn = () -> encore.cue(System.nanoTime()) == Encore.Cue.PLAY;
        for (int round = 1; goesOn.getAsBoolean(); round++) {
            LockSupport.parkNanos(Encore.REST_NANOS);
            traffic.sendRound();
            if (round % ROUNDS_BETWEEN_MISHAPS == 0) {
                boolean isLong = round % (3 * ROUNDS_BETWEEN_MISHAPS) == ROUNDS_BETWEEN_MISHAPS;
                new Mishaps(stage, traffic, goesOn).playAll(isLong ? Mishaps.LONG_NANOS : Mishaps.SHORT_NANOS);
            }
        }
    }

    private boolean goesOn(int round, long spentNanos) {
        long timeNanos = tls.isPresent() ? TLS_TIME_NANOS : LOCAL_TIME_NANOS;
        return (round < FEWEST_ROUNDS && spentNanos < Stage.PATIENCE.toNanos())
                || (round < MOST_ROUNDS && spentNanos < timeNanos * overtime(round));
    }

    private int overtime(int round) {
        if (round >= ENOUGH_ROUNDS || Runtime.getRuntime().availableProcessors() == 1) {
            return 1;
        }
        return tls.isPresent() && round < FEWEST_TLS_ROUNDS ? TLS_OVERTIME : OVERTIME;
    }
}
