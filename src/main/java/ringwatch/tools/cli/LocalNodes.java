package ringwatch.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.model.Member;
import ringwatch.tools.command.Failure;
import ringwatch.tools.command.NodeClaim;
import ringwatch.tools.command.NodeReport;
import ringwatch.tools.command.StatusPoll;

/** Starts and stops the nodes of a cluster as processes of this machine. */
public record LocalNodes(ClusterFolder folder, PrintWriter progress) {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration ANSWER_PATIENCE = Duration.ofSeconds(3);
    private static final Duration REMIND_EVERY = Duration.ofSeconds(15);
    private static final Duration STOP_PATIENCE = Duration.ofSeconds(15);
    /** Longer than {@code up} holds it. */
    private static final Duration LOCK_PATIENCE = STOP_PATIENCE.plusSeconds(5);

    private static final Duration REAP_PATIENCE = Duration.ofSeconds(2);
    private static final int LOG_TAIL_BYTES = 64 << 10;
    private static final int LOG_TAIL_LINES = 20;

    /** Starts each node that is not running, and returns when all are ready that still belong to the cluster. */
    public void up(Duration patience) throws IOException, InterruptedException {
        up(_ -> true, patience);
    }

    /** The same for some nodes. The others may be down on purpose. */
    void up(IntPredicate chosen, Duration patience) throws IOException, InterruptedException {
        awaitReady(startMissing(chosen), chosen, patience);
    }

    /** The lock keeps two commands from starting one node. It ends before the wait, which may need another command to start one. */
    private List<Started> startMissing(IntPredicate chosen) throws IOException, InterruptedException {
        try (var _ = folder.lock()) {
            var started = new ArrayList<Started>();
            for (var claim : claims()) {
                if (chosen.test(claim.id()) && claim.process().isEmpty()) {
                    started.add(start(claim));
                }
            }
            // From then on another command finds them running, and so does a `down`.
            var _ = await(() -> started.stream().noneMatch(Started::booting), STOP_PATIENCE);
            return started;
        }
    }

    /** Stops every node that runs on this machine, and tells how many there were. Killing one loses nothing. */
    public int down() throws IOException, InterruptedException {
        var lock = CompletableFuture.supplyAsync(this::lock, Thread.ofPlatform().daemon()::start);
        Closeable held = () -> {};
        try {
            held = lock.get(LOCK_PATIENCE.toSeconds(), TimeUnit.SECONDS);
        } catch (ExecutionException | TimeoutException _) {
            // A read-only disk or a suspended command is no reason to leave the nodes running.
            progress.println("Going on without the lock " + folder.lockFile());
        }
        try (var _ = held) {
            return stop(claims());
        }
    }

    private Closeable lock() {
        try {
            return folder.lock();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Notes the members in the folder. A node that has left is stopped first, since {@link #down} will no longer know of it. */
    void adopt(List<Member> members) throws IOException, InterruptedException {
        var known = folder.members();
        if (!members.equals(known)) {
            stop(known.stream()
                    .filter(member -> members.stream().noneMatch(staying -> staying.id() == member.id()))
                    .map(member -> new NodeClaim(folder, member.id()))
                    .toList());
            folder.setMembers(members);
        }
    }

    private int stop(List<NodeClaim> nodes) throws InterruptedException {
        var running = running(nodes);
        running.forEach(ProcessHandle::destroy);
        if (!await(() -> running(nodes).isEmpty(), STOP_PATIENCE)) {
            running(nodes).forEach(ProcessHandle::destroyForcibly);
            if (!await(() -> running(nodes).isEmpty(), STOP_PATIENCE)) {
                throw new Failure("These processes do not end, even when killed: " + running(nodes));
            }
        }
        // An ended process keeps its pid until its parent collects it, which some never do.
        var _ = await(() -> running.stream().noneMatch(ProcessHandle::isAlive), REAP_PATIENCE);
        return running.size();
    }

    /** Takes what the node prints when {@code up} starts it. */
    public Path logFile(int node) {
        return folder.dir().resolve("logs/node-" + node + ".log");
    }

    private record Started(NodeClaim claim, Process process, long logStart) {
        boolean booting() {
            return process.isAlive() && claim.process().isEmpty();
        }

        /** Giving way to another process that runs the same node is no death. */
        boolean died() {
            return !process.isAlive() && claim.process().isEmpty();
        }
    }

    private Started start(NodeClaim claim) throws IOException {
        var log = logFile(claim.id()).toFile();
        Files.createDirectories(folder.dir().resolve("logs"));
        long logStart = log.length();
        // In a session of its own, so that it outlives the terminal.
        var command = new ArrayList<>(List.of("setsid"));
        command.addAll(NodeJvm.command(folder, claim.id()));
        var process = new ProcessBuilder(command)
                .redirectInput(new File("/dev/null"))
                .redirectOutput(Redirect.appendTo(log))
                .redirectErrorStream(true)
                .start();
        return new Started(claim, process, logStart);
    }

    private void awaitReady(List<Started> started, IntPredicate chosen, Duration patience)
            throws IOException, InterruptedException {
        var survey = new StatusPoll(folder);
        long startNanos = System.nanoTime();
        for (var remindAt = REMIND_EVERY; ; Thread.sleep(POLL)) {
            for (var node : started) {
                if (node.died()) {
                    throw died(node);
                }
            }
            var nodes = survey.take(ANSWER_PATIENCE);
            var waiting = problems(
                    nodes.stream().filter(node -> chosen.test(node.id())).toList());
            if (waiting.isEmpty()) {
                return;
            }
            var ready = nodes.stream().filter(NodeReport::ready).findFirst();
            if (ready.isPresent() && dismiss(survey.departed(ready.get().id(), ANSWER_PATIENCE), started)) {
                continue;
            }
            var waited = Duration.ofNanos(System.nanoTime() - startNanos);
            if (waited.compareTo(patience) > 0) {
                throw new Failure(
                        "Not ready after " + patience.toSeconds() + " s. The nodes keep running, with logs in "
                                + folder.dir().resolve("logs") + waiting);
            }
            if (waited.compareTo(remindAt) > 0) {
                progress.println("Still waiting for" + waiting);
                remindAt = remindAt.plus(REMIND_EVERY);
            }
        }
    }

    /** The folder still lists a node whose removal ended with no command waiting for it. Returns whether there was any. */
    private boolean dismiss(List<Member> departed, List<Started> started) throws IOException, InterruptedException {
        for (var member : departed) {
            progress.println("Node " + member.id() + " has left the cluster, and is stopped");
            var own = started.stream()
                    .filter(node -> node.claim().id() == member.id())
                    .toList();
            // It may not have claimed its folder yet.
            own.forEach(node -> node.process().destroy());
            started.removeAll(own);
            adopt(folder.members().stream()
                    .filter(other -> !other.equals(member))
                    .toList());
        }
        return !departed.isEmpty();
    }

    /** A line for each problem, with the nodes that have it. */
    private static String problems(List<NodeReport> nodes) {
        var byProblem = new TreeMap<String, List<Integer>>();
        nodes.stream()
                .filter(node -> !node.ready())
                .forEach(node -> byProblem
                        .computeIfAbsent(String.valueOf(node.problem()), _ -> new ArrayList<>())
                        .add(node.id()));
        return byProblem.entrySet().stream()
                .map(problem -> "\n  nodes " + problem.getValue() + ": " + problem.getKey())
                .collect(Collectors.joining());
    }

    /** Leaves out the frames of stack traces, which would crowd out the cause. */
    private Failure died(Started node) throws IOException {
        var log = logFile(node.claim().id());
        try (var in = Files.newInputStream(log)) {
            in.skipNBytes(Math.max(node.logStart(), Files.size(log) - LOG_TAIL_BYTES));
            var lines = new String(in.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("\tat "))
                    .toList();
            var last = lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size());
            return new Failure("Node %d ended with status %d. The end of %s:%n%s"
                    .formatted(node.claim().id(), node.process().exitValue(), log, String.join("\n", last)));
        }
    }

    private List<NodeClaim> claims() {
        return folder.members().stream()
                .map(member -> new NodeClaim(folder, member.id()))
                .toList();
    }

    private static List<ProcessHandle> running(List<NodeClaim> nodes) {
        return nodes.stream().flatMap(claim -> claim.process().stream()).toList();
    }

    static boolean await(BooleanSupplier condition, Duration patience) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > patience.toNanos()) {
                return false;
            }
            Thread.sleep(POLL);
        }
        return true;
    }
}
