package ringwatch.tools.cli;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.config.StoredSettings;
import ringwatch.base.loop.Deadline;
import ringwatch.client.ClientSettings;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.audit.Records;
import ringwatch.tools.command.NodeClaim;
import ringwatch.tools.command.NodeReport;
import ringwatch.tools.command.StatusPoll;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A cluster of real processes on free ports, driven through the command line. Closing it, or the end of the test's JVM,
 * kills every process that it started. Give it a {@code @TempDir}.
 *
 * <p>Its deadline is 10 s, which no pause of a busy machine reaches. So closing it fails the test if a ready node has timed out or refused
 * anything. Only what follows a fault is excused: from {@link #kill} or {@link #freeze} until all nodes are seen ready again, and from
 * {@link #provoke} until {@link #calm}.
 */
public final class LocalCluster implements AutoCloseable {
    private static final boolean SMALL_MACHINE = Runtime.getRuntime().availableProcessors() <= 4;

    private static final Duration PATIENCE = Duration.ofMinutes(3);

    /** Longer than a busy machine holds a process up. */
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(15);

    /** How a command ended. */
    public record Result(int status, String out, String err) {
        public Result succeeded() {
            assertThat(status).as("exit status; stderr: %s", err).isZero();
            return this;
        }

        public List<JsonNode> jsonLines() {
            return out.lines().map(JsonMapper.shared()::readTree).toList();
        }
    }

    /** A command that is under way. */
    public record Running(Process process, Path out, Path err) {
        public Result finish() throws IOException, InterruptedException {
            assertThat(process.waitFor(10, MINUTES)).as("the command ends").isTrue();
            return new Result(process.exitValue(), Files.readString(out), Files.readString(err));
        }
    }

    private final Path scratch;
    private final ClusterFolder folder;
    private final int nodes;
    private final FreePorts ports;
    private final List<Process> commands = new CopyOnWriteArrayList<>();
    private final List<RingwatchClient> clients = new CopyOnWriteArrayList<>();
    private final Set<Integer> frozen = ConcurrentHashMap.newKeySet();
    private final Thread atExit = new Thread(this::killAll);
    private final Misses misses = new Misses(this::scrape);
    private volatile boolean hasRealDeadline;
    private volatile boolean isProvoked;
    private RingwatchClient admin;
    private String adminToken;

    /** Reserves ports and starts nothing, for tests that create the cluster themselves. */
    public LocalCluster(Path scratch, int nodes) throws IOException {
        this.scratch = Files.createDirectories(scratch);
        this.folder = new ClusterFolder(scratch.resolve("cluster"));
        this.nodes = nodes;
        ports = new FreePorts(nodes);
        Runtime.getRuntime().addShutdownHook(atExit);
    }

    /** A new cluster whose nodes are all ready. The options go to {@code up}. */
    public static LocalCluster up(Path scratch, int nodes, Object... options) throws IOException, InterruptedException {
        return new LocalCluster(scratch, nodes).create(options);
    }

    /** Runs {@code up} for the first time. If that fails, the cluster is closed. */
    public LocalCluster create(Object... options) throws IOException, InterruptedException {
        try {
            var arguments = new ArrayList<Object>(
                    List.of("--nodes", nodes, "--base-port", basePort(), "--wait", PATIENCE.toSeconds()));
            arguments.addAll(List.of(options));
            run("up", arguments.toArray()).succeeded();
            return this;
        } catch (Throwable failure) {
            close();
            throw failure;
        }
    }

    /** Before it is created. Any pause of the machine may then cause a miss, so {@link #provoke} it or run it on cores of its own. */
    public LocalCluster withRealDeadline() {
        hasRealDeadline = true;
        return this;
    }

    /** Says that the test is about to cause timeouts or refusals, and will judge them itself. */
    public void provoke() {
        isProvoked = true;
        misses.pause();
    }

    /** Ends the excuse, on all nodes that are ready. */
    public void calm() {
        isProvoked = false;
        watch(status());
    }

    public ClusterFolder folder() {
        return folder;
    }

    public int basePort() {
        return ports.base();
    }

    /** Runs a command, such as {@code import} or {@code token create}, in its own process. It is given {@code --dir}. */
    public Result run(String command, Object... arguments) throws IOException, InterruptedException {
        var result = spawn(command, arguments).finish();
        if (command.equals("up") && result.status() == 0) {
            watch(status());
        }
        return result;
    }

    /** Starts a command and does not wait for it. */
    public Running spawn(String command, Object... arguments) throws IOException {
        var line = java();
        line.addAll(List.of(command.split(" ")));
        line.addAll(List.of("--dir", folder.dir().toString()));
        if (command.equals("down") || command.equals("nodes remove")) {
            misses.pause();
        } else if (command.equals("up") && folder.exists()) {
            lengthenDeadline();
        } else if ((command.equals("up") || command.equals("init")) && !hasRealDeadline) {
            line.addAll(List.of("--deadline", Deadline.LONGEST.toString()));
        }
        Arrays.stream(arguments).map(String::valueOf).forEach(line::add);
        KeptKeys.accompany(line, folder);
        return spawn(line);
    }

    /** Likewise for a command that takes no {@code --dir}. */
    public Running spawnAlone(Object... words) throws IOException {
        var line = java();
        Arrays.stream(words).map(String::valueOf).forEach(line::add);
        return spawn(line);
    }

    /** The start of a command line that runs {@link Main}. Beside brief nodes, or on a small machine, it has only the quick compiler. */
    public static List<String> java(String... flags) {
        var all = new ArrayList<>(
                List.of("-Xmx2g", "-XX:TieredStopAtLevel=" + (SMALL_MACHINE || QuickStart.isOn() ? 1 : 4)));
        all.addAll(List.of(flags));
        return NodeJvm.java(all);
    }

    /** All nodes, as the admin. Closed with the cluster. */
    public synchronized RingwatchClient client() {
        if (admin == null || !folder.adminToken().equals(adminToken)) {
            adminToken = folder.adminToken();
            admin = client(ClientSettings.of(folder));
        }
        return admin;
    }

    /** A new client of one node alone, which sends each call once. Closed with the cluster. */
    public RingwatchClient clientOf(int node) {
        return client(settingsOf(node).withRetryFor(Duration.ZERO));
    }

    ClientSettings settingsOf(int node) {
        return ClientSettings.of(folder).withNodes(List.of(folder.url(folder.member(node))));
    }

    public RingwatchClient client(ClientSettings settings) {
        var client = new RingwatchClient(settings);
        clients.add(client);
        return client;
    }

    /** Every item of {@code decisions}, {@code alerts} or {@code cases} so far. */
    public List<JsonNode> feed(String name) {
        var items = new ArrayList<JsonNode>();
        for (String after = null; ; ) {
            var page = client().page(name, after, 10_000).join().orThrow().json();
            if (page.required("items").isEmpty()) {
                return items;
            }
            page.required("items").forEach(items::add);
            after = page.required("next").asString();
        }
    }

    /** Waits until each saved transfer has its row and all its alerts, which come even if the row says {@code timeout}. */
    public void awaitChecks() {
        var totals = new Records(client(), folder.config().currency()).settledTotals(PATIENCE);
        assertThat(totals.settled()).as("settled: %s", totals).isTrue();
    }

    /** The sum of the series whose names and labels start so. */
    public static double metric(RingwatchClient node, String series) {
        return node.get("/metrics")
                .join()
                .text()
                .lines()
                .filter(line -> line.startsWith(series))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    /** It waits for a node that is merely slow, unless the test has frozen one. */
    public List<NodeReport> status() {
        var reports = new StatusPoll(folder).take(frozen.isEmpty() ? LONGEST_PAUSE : Duration.ofSeconds(1));
        if (reports.stream().allMatch(NodeReport::ready)) {
            watch(reports);
        }
        return reports;
    }

    /** Waits until the log has a leader. */
    public int leader() throws InterruptedException {
        var found = new int[1];
        await("a leader", () -> {
            var leader = status().stream()
                    .filter(node -> "leader".equals(node.log()))
                    .findAny();
            leader.ifPresent(node -> found[0] = node.id());
            return leader.isPresent();
        });
        return found[0];
    }

    public long pid(int node) {
        return process(node).orElseThrow().pid();
    }

    /** With SIGKILL. Returns when the process is gone. */
    public void kill(int node) throws InterruptedException {
        misses.pause();
        process(node).orElseThrow().destroyForcibly();
        await("the end of node " + node, () -> process(node).isEmpty());
        frozen.remove(node);
    }

    public void freeze(int node) throws IOException, InterruptedException {
        misses.pause();
        frozen.add(node);
        signal("STOP", node);
    }

    public void thaw(int node) throws IOException, InterruptedException {
        signal("CONT", node);
        frozen.remove(node);
    }

    /** Starts a node that is down, and does not wait for it to be ready. The options go to {@code node}. */
    public Running start(int node, Object... options) throws IOException, InterruptedException {
        var line = NodeJvm.command(folder, node);
        Arrays.stream(options).map(String::valueOf).forEach(line::add);
        return start(node, line);
    }

    Running startWithHeap(int node, long mib) throws IOException, InterruptedException {
        var line = NodeJvm.command(folder, node);
        line.add(line.indexOf("-cp"), "-Xmx" + mib + "m");
        return start(node, line);
    }

    Running start(int node, List<String> line) throws IOException, InterruptedException {
        lengthenDeadline();
        var running = spawn(line);
        await(
                "the start of node " + node,
                () -> process(node).isPresent() || !running.process().isAlive());
        return running;
    }

    /** Starts every node that is down, and waits until all are ready. */
    public void restart() throws IOException, InterruptedException {
        run("up", "--wait", PATIENCE.toSeconds()).succeeded();
    }

    public void awaitReady(int node) throws InterruptedException {
        await(
                "node " + node + " to be ready",
                () -> status().stream().anyMatch(report -> report.id() == node && report.ready()));
    }

    /** Polls until the condition holds, and fails with the cluster's status if that takes minutes. */
    public void await(String what, BooleanSupplier condition) throws InterruptedException {
        if (!LocalNodes.await(condition, PATIENCE)) {
            throw new AssertionError("Waited in vain for " + what + ": " + status());
        }
    }

    @Override
    public void close() {
        try {
            misses.pause();
        } finally {
            killAll();
            Runtime.getRuntime().removeShutdownHook(atExit);
            clients.forEach(RingwatchClient::close);
            ports.close();
        }
        assertThat(misses.found())
                .as("timeouts and refusals that the test did not provoke")
                .isEmpty();
    }

    private void watch(List<NodeReport> reports) {
        if (!isProvoked && frozen.isEmpty()) {
            reports.stream()
                    .filter(NodeReport::ready)
                    .forEach(report -> process(report.id()).ifPresent(process -> misses.watch(report.id(), process)));
        }
    }

    private String scrape(int node) {
        try (var client = new RingwatchClient(settingsOf(node))) {
            return client.get("/metrics").join().orThrow().text();
        }
    }

    private void lengthenDeadline() {
        if (!hasRealDeadline && folder.exists()) {
            StoredSettings.setDeadline(folder, Deadline.LONGEST);
        }
    }

    /** In a session of its own, like the nodes: Linux shares busy cores out by session, and would starve it. */
    public Running spawn(List<String> line) throws IOException {
        var out = Files.createTempFile(scratch, "command", ".out");
        var err = Files.createTempFile(scratch, "command", ".err");
        var process = QuickStart.of(
                        Stream.concat(Stream.of("setsid"), line.stream()).toList())
                .redirectOutput(out.toFile())
                .redirectError(err.toFile())
                .start();
        commands.add(process);
        return new Running(process, out, err);
    }

    private Optional<ProcessHandle> process(int node) {
        return new NodeClaim(folder, node).process();
    }

    /** A process goes on until the thread that takes a {@code STOP} has had a core, so this waits for that. */
    void signal(String name, int node) throws IOException, InterruptedException {
        long pid = pid(node);
        spawn(List.of("sh", "-c", "kill -" + name + " " + pid)).finish().succeeded();
        if (name.equals("STOP")) {
            var status = new File("/proc/" + pid + "/status");
            await("node " + node + " to stand still", () -> contentOf(status).contains("State:\tT"));
        }
    }

    private void killAll() {
        // The pid of one that has ended may be another program's by now.
        for (var command : commands.stream().filter(Process::isAlive).toList()) {
            var children = command.descendants().toList();
            command.destroyForcibly().onExit().join();
            children.forEach(ProcessHandle::destroyForcibly);
        }
        try {
            var _ = LocalNodes.await(
                    () -> {
                        var left = IntStream.range(0, nodes)
                                .mapToObj(this::process)
                                .flatMap(Optional::stream)
                                .toList();
                        left.forEach(ProcessHandle::destroyForcibly);
                        return left.isEmpty();
                    },
                    PATIENCE);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
