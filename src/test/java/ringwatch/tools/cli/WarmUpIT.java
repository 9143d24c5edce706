package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** One node with no seat starts alone. It has the flags of a machine with eight cores, and is told that two are its own. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class WarmUpIT {
    private static final int NODE = 5;
    private static final String QUICK = "C1 CompilerThre";
    private static final String OPTIMISING = "C2 CompilerThre";

    private LocalCluster cluster;
    private int usualNiceness;
    private boolean drillsElections;

    @BeforeAll
    void startUntilItRehearses(@TempDir Path scratch) throws Exception {
        cluster = new LocalCluster(scratch, NODE + 1).withRealDeadline();
        var hosts = String.join(",", Collections.nCopies(NODE + 1, "127.0.0.1"));
        cluster.run("init", "--hosts", hosts, "--base-port", cluster.basePort()).succeeded();
        var flags = NodeJvm.flags(1, 8, 2048, List.of());
        flags.add("-XX:ActiveProcessorCount=2");
        var line = NodeJvm.java(flags);
        line.addAll(List.of(
                "node", "--dir=" + cluster.folder().dir(), "--id=" + NODE, "--data=" + scratch.resolve("data")));
        cluster.start(NODE, line);
        cluster.await("the rehearsal", () -> Files.exists(scratch.resolve("data/warm-up/node-1")));
        cluster.await("a drill, or the rehearsal's end", () -> {
            drillsElections = Files.exists(scratch.resolve("data/warm-up/drill"));
            return drillsElections || !Files.exists(scratch.resolve("data/warm-up"));
        });
        usualNiceness = nicenessOf("java").getFirst();
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    void theQuickCompilerGivesWayToNothing() throws IOException {
        assertThat(nicenessOf(QUICK)).containsOnly(usualNiceness);
    }

    @Test
    void theOptimisingCompilerGivesWay() throws IOException {
        assertThat(nicenessOf(OPTIMISING)).containsOnly(Math.min(19, usualNiceness + 10));
    }

    @Test
    void aNodeThatMayOnlyLaterGetASeatDrillsElectionsToo() {
        assertThat(drillsElections).isTrue();
    }

    private List<Integer> nicenessOf(String name) throws IOException {
        var found = new ArrayList<Integer>();
        try (var tasks = Files.newDirectoryStream(Path.of("/proc/" + cluster.pid(NODE), "task"))) {
            for (var task : tasks) {
                try {
                    var stat = Files.readString(task.resolve("stat"));
                    if (stat.contains("(" + name + ")")) {
                        var nice = stat.substring(stat.lastIndexOf(')')).split(" ", -1)[17];
                        found.add(Integer.parseInt(nice));
                    }
                } catch (IOException _) {
                    // Some other thread has just ended.
                }
            }
        }
        return found;
    }
}
