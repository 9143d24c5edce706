package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.helpers.NOPLogger;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.Credentials;

/**
 * Runs a whole log of five in this process, passes its lead on, and then stops its leader. Otherwise a member would
 * load the code for elections and for leading only when transfers are waiting for it.
 */
public final class ElectionDrill {
    private static final int TERMS = 3;
    private static final int ENTRIES_PER_TERM = 40;
    private static final int ENTRY_BYTES = 2000;
    private static final Duration PAUSE = Duration.ofMillis(2);
    private static final Duration LONGEST = Duration.ofSeconds(30);

    /** The log gives an attempt 300 ms, which cold code on a busy machine can miss. */
    private static final Duration HAND_OVER = Duration.ofMillis(500);

    private final List<RatisLog> members = new ArrayList<>();
    private final CompletableFuture<Void> failed = new CompletableFuture<>();
    private final Stopwatch sinceStart = new Stopwatch();
    private final Stopwatch sinceHandOver = new Stopwatch();
    private int terms;

    private ElectionDrill() {}

    /** The members of {@code config} are made up, and all on this machine. Returns in how many terms one of them led. */
    public static int run(ClusterConfig config, Optional<Credentials> tls, Path folder) throws IOException {
        var drill = new ElectionDrill();
        try {
            drill.open(config, tls, Files.createDirectories(folder));
            drill.play();
            drill.failed.getNow(null);
            return drill.terms;
        } finally {
            try (var closing =
                    Executors.newThreadPerTaskExecutor(Thread.ofPlatform().factory())) {
                drill.members.forEach(member -> closing.execute(member::close));
            }
        }
    }

    private void open(ClusterConfig config, Optional<Credentials> tls, Path folder) throws IOException {
        for (int node = 0; node < ClusterConfig.LOG_SEATS; node++) {
            var founding = Founding.marker(Files.createFile(folder.resolve("new-" + node)));
            members.add(RatisLog.open(
                    config,
                    node,
                    folder.resolve("log-" + node),
                    tls,
                    founding,
                    failed::completeExceptionally,
                    Hazards.NONE,
                    NOPLogger.NOP_LOGGER));
            members.getLast().remember(0, 0, config.members());
        }
    }

    private void play() {
        long term = 0;
        while (terms < TERMS && !failed.isDone() && !sinceStart.passed(LONGEST)) {
            LockSupport.parkNanos(PAUSE.toNanos());
            for (int node = 0; node < members.size(); node++) {
                var state = members.get(node).state();
                if (state.leader() == node && state.term() > term) {
                    term = state.term();
                    lead(members.get(node));
                } else if (state.leader() == node && terms == 1 && sinceHandOver.passed(HAND_OVER)) {
                    handOver(members.get(node));
                }
            }
        }
    }

    private void lead(RatisLog leader) {
        for (int i = 0; i < ENTRIES_PER_TERM; i++) {
            leader.append(new byte[ENTRY_BYTES]);
            LockSupport.parkNanos(PAUSE.toNanos());
        }
        if (++terms == 1) {
            handOver(leader);
        } else if (terms < TERMS) {
            leader.close();
        }
    }

    private void handOver(RatisLog leader) {
        sinceHandOver.reset();
        leader.handOver();
    }
}
