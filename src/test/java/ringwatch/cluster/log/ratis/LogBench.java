package ringwatch.cluster.log.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import ringwatch.base.model.Invariant;

/**
 * Measures the log alone, on five processes that get this one's JVM options. Run it on the test class path with an empty
 * folder, a first port, and {@code load}, {@code costs}, {@code faults} or {@code elections}. A delay runs from when an entry was due
 * until that member read it.
 */
final class LogBench {
    private final Path root;
    private final String port;
    private final Map<Integer, Process> members = new TreeMap<>();
    private String load = "100 1000";
    private int leader;

    private LogBench(Path root, String port) {
        this.root = root;
        this.port = port;
    }

    static void main(String[] arguments) throws Exception {
        var bench = new LogBench(Files.createDirectories(Path.of(arguments[0])), arguments[1]);
        try {
            for (int node : Members.FIVE) {
                Files.createFile(bench.root.resolve("new-" + node));
                bench.start(node);
            }
            bench.awaitReady("a new cluster");
            switch (arguments[2]) {
                case "load" -> bench.load();
                case "costs" -> bench.costs();
                case "faults" -> bench.faults();
                case "elections" -> bench.run("from cold", "300 3000", 40);
                default -> throw new IllegalArgumentException(arguments[2]);
            }
        } finally {
            bench.members.values().forEach(Process::destroyForcibly);
        }
    }

    private void load() throws Exception {
        run("warming up", "1000 3000", 20);
        for (var each : List.of("1000 3000", "50 1000", "1000 50000")) {
            run("steady", each, 10);
        }
    }

    /** As many entries as a busy cluster makes: with few transfers in each, and with those of 30,000 a second. */
    private void costs() throws Exception {
        run("warming up", "1000 3000", 20);
        run("steady", "300 1000", 10);
        run("steady", "300 30000", 15);
    }

    private void faults() throws Exception {
        run("warming up", "500 3000", 5);
        for (int round = 0; round < 5; round++) {
            int killed = leader;
            members.remove(killed).destroyForcibly().waitFor();
            run("leader killed", load, 2);
            start(killed);
            awaitReady("a restarted member");
            run("after the restart", load, 2);
            freeze(leader, "leader frozen", 2);
        }
        run("heavy", "1000 50000", 2);
        freeze((leader + 1) % Members.FIVE.size(), "follower frozen", 70);
        for (int node : Members.FIVE) {
            members.remove(node).destroyForcibly().waitFor();
        }
        for (int node : Members.FIVE) {
            start(node);
        }
        awaitReady("a restarted cluster");
    }

    private void freeze(int node, String what, int seconds) throws Exception {
        var process = members.remove(node);
        try {
            signal("-STOP", process);
            run(what, load, seconds);
        } finally {
            signal("-CONT", process);
            members.put(node, process);
        }
        Thread.sleep(Duration.ofSeconds(Math.max(2, seconds / 7)));
        IO.println("the thawed member " + figures().get(node));
    }

    private static void signal(String signal, Process process) throws Exception {
        new ProcessBuilder("sh", "-c", "kill " + signal + " " + process.pid())
                .start()
                .waitFor();
    }

    private void start(int node) throws IOException {
        var command =
                new ArrayList<>(List.of(ProcessHandle.current().info().command().orElseThrow()));
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of(
                "-cp",
                System.getProperty("java.class.path"),
                BenchMember.class.getName(),
                root.toString(),
                "" + node,
                port));
        members.put(node, new ProcessBuilder(command).redirectErrorStream(true).start());
    }

    private void awaitReady(String what) throws Exception {
        long began = System.nanoTime();
        var waiting = new Stopwatch();
        while (!figures().stream().allMatch(line -> line.contains("counts true") && !line.contains("term 0"))) {
            Invariant.check(!waiting.passed(Duration.ofMinutes(1)), "the members get ready");
            Thread.sleep(50);
        }
        IO.println(what + " counts after " + (System.nanoTime() - began) / 1_000_000 + " ms, JVM start included");
    }

    private void run(String what, String entriesPerSecondAndBytes, int seconds) throws Exception {
        if (!load.equals(entriesPerSecondAndBytes)) {
            load = entriesPerSecondAndBytes;
            figures();
        }
        Thread.sleep(Duration.ofSeconds(seconds));
        var lines = figures();
        for (var role : List.of("> leader", "> follower")) {
            lines.stream()
                    .filter(line -> line.startsWith(role))
                    .findFirst()
                    .ifPresent(line -> IO.println(what + ", " + load + " " + line));
        }
    }

    private List<String> figures() throws IOException {
        var lines = new ArrayList<String>();
        for (var member : members.entrySet()) {
            var process = member.getValue();
            process.outputWriter(UTF_8).append(load).append('\n').flush();
            var line = process.inputReader(UTF_8).readLine();
            for (; !line.startsWith("> "); line = process.inputReader(UTF_8).readLine()) {
                IO.println("  node " + member.getKey() + ": " + line);
            }
            leader = line.startsWith("> leader") ? member.getKey() : leader;
            lines.add(line);
        }
        return lines;
    }
}
