package ringwatch.cluster.log.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Currency;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.function.CheckedRunnable;
import org.slf4j.LoggerFactory;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.Credentials;
import ringwatch.base.config.Sites;
import ringwatch.base.model.Member;
import ringwatch.cluster.log.ReplicatedLog;

/** Nodes in one process, on real sockets and files: five with seats, and spares. */
final class Members implements AutoCloseable {
    static final int SPARE = 5;
    static final List<Integer> FIVE = List.of(0, 1, 2, 3, 4);

    private static final Duration PATIENCE = Duration.ofSeconds(30);

    /** Several elections fit into this. */
    private static final Duration LONG_ENOUGH = Duration.ofMillis(1800);

    private final Path root;
    final ClusterConfig config;
    private final Map<Integer, RatisLog> running = new ConcurrentHashMap<>();
    private final Map<Integer, Credentials> credentials = new ConcurrentHashMap<>();
    private final Set<List<Integer>> cuts = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Hazards> disks = new ConcurrentHashMap<>();
    private final Map<Integer, Predicate<LogEntryProto>> arrivals = new ConcurrentHashMap<>();
    private final Map<Integer, Integer> diverted = new ConcurrentHashMap<>();
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();

    Members(Path root) throws IOException {
        this(root, SPARE + 1);
    }

    Members(Path root, int nodes) throws IOException {
        this.root = root;
        var members = new ArrayList<Member>();
        for (int node = 0; node < nodes; node++) {
            members.add(new Member(node, "127.0.0.1", freePort() - 2, true));
            Files.createFile(marker(node));
        }
        config = config(UUID.randomUUID(), members);
    }

    static ClusterConfig config(UUID id, List<Member> members) {
        return new ClusterConfig(
                id, 1, 8, Currency.getInstance("EUR"), ZoneOffset.UTC, members, "", Duration.ofMinutes(10));
    }

    /** Test classes may run in several processes at once, and each has a range of its own. */
    private static final int FIRST_PORT = 20_200 + 900 * Integer.getInteger("fork", 1);

    private static final AtomicInteger NEXT_PORT = new AtomicInteger(new Random().nextInt(900));

    /** Below the range that outgoing connections draw from, so that a port stays free while its node is down. */
    static int freePort() {
        while (true) {
            try (var socket = new ServerSocket(
                    FIRST_PORT + NEXT_PORT.getAndIncrement() % 900, 1, InetAddress.getLoopbackAddress())) {
                return socket.getLocalPort();
            } catch (IOException taken) {
                // The next one may be free.
            }
        }
    }

    Path folder(int node) {
        return root.resolve("log-" + node);
    }

    Path marker(int node) {
        return root.resolve("new-" + node);
    }

    /** One of Ratis's files or folders. */
    Path file(int node, String name) {
        return folder(node).resolve(config.id() + "/" + name);
    }

    /** The closed ones first. */
    List<Path> segments(int node) {
        try {
            return LogFolder.list(file(node, "current")).stream()
                    .filter(file -> file.getFileName().toString().startsWith("log_"))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    int port(int node) {
        return config.members().get(node).logPort();
    }

    RatisLog log(int node) {
        return running.get(node);
    }

    List<Throwable> failures() {
        return failures;
    }

    void useTls(int node, Credentials files) {
        credentials.put(node, files);
    }

    void callThrough(Switchboard switchboard) throws IOException {
        for (var member : config.members()) {
            diverted.put(member.logPort(), switchboard.divert(member.logPort()));
        }
    }

    /** Starts a new log on the five, and returns them with the leader first. */
    List<Integer> found() {
        start(FIVE);
        commit("first", FIVE);
        await("the markers are gone", () -> FIVE.stream().noneMatch(node -> Files.exists(marker(node))));
        awaitCounting(FIVE);
        int leader = leader(FIVE);
        return FIVE.stream()
                .sorted(Comparator.comparing(node -> node != leader))
                .toList();
    }

    void start(List<Integer> nodes) {
        nodes.forEach(this::start);
    }

    void start(int node) {
        var hazards = new Hazards() {
            @Override
            public boolean hears(int from) {
                return !cuts.contains(List.of(from, node));
            }

            @Override
            public List<LogEntryProto> takes(List<LogEntryProto> entries) {
                return entries.stream()
                        .takeWhile(arrivals.getOrDefault(node, _ -> true))
                        .toList();
            }

            @Override
            public int listeningPort(int calledPort) {
                return diverted.getOrDefault(calledPort, calledPort);
            }

            @Override
            public void beforeSync() throws IOException {
                disks.getOrDefault(node, NONE).beforeSync();
            }
        };
        var tls = Optional.ofNullable(credentials.get(node));
        running.put(
                node,
                RatisLog.open(
                        config,
                        node,
                        folder(node),
                        tls,
                        Founding.marker(marker(node)),
                        failures::add,
                        hazards,
                        LoggerFactory.getLogger(RatisLog.class)));
        log(node).remember(0, 0, List.of());
    }

    List<Member> all() {
        return config.members();
    }

    /** As a node does before it is ready, having read all that a member has. */
    void catchUp(int node, int member) {
        var last = entries(member).getLast();
        log(node).remember(last.term(), last.index(), all());
        await("node " + node + " has remembered", log(node)::hasRemembered);
    }

    void stop(int node) {
        running.remove(node).close();
    }

    void stop(List<Integer> nodes) {
        nodes.stream()
                .map(node -> Thread.ofPlatform().start(running.remove(node)::close))
                .toList()
                .forEach(Members::join);
    }

    /** A planned stop, where {@link #stop} is a kill. */
    void shutDown(List<Integer> nodes) {
        nodes.stream()
                .map(node -> Thread.ofPlatform().start(log(node)::leave))
                .toList()
                .forEach(Members::join);
        stop(nodes);
    }

    /** Cuts every link between these nodes and the rest, both ways. */
    void cutOff(List<Integer> side) {
        var rest = FIVE.stream().filter(node -> !side.contains(node)).toList();
        drop(side, rest);
        drop(rest, side);
    }

    /** Loses the requests that go one way. Requests the other way still get their answers. */
    void drop(List<Integer> senders, List<Integer> receivers) {
        senders.forEach(from -> receivers.forEach(to -> cuts.add(List.of(from, to))));
    }

    /** A node gets heartbeats, and entries up to the first that is not among these. */
    void letArrive(int node, Predicate<LogEntryProto> entries) {
        arrivals.put(node, entries);
    }

    Replica replica(int node) {
        return ((ReplicaKeeper) Fields.get(log(node), "keeper")).replica();
    }

    boolean isStuck(int node) {
        return ((LogRepair) Fields.get(Fields.get(log(node), "keeper"), "repair")).isStuck();
    }

    void heal() {
        arrivals.clear();
        cuts.clear();
    }

    void undrop(List<Integer> senders, List<Integer> receivers) {
        senders.forEach(from -> receivers.forEach(to -> cuts.remove(List.of(from, to))));
    }

    /** Heals the links of one node. */
    void reconnect(int node) {
        cuts.removeIf(link -> link.contains(node));
    }

    /** Plays the part of one member toward another. */
    Script script(int from, int to) {
        return new Script(config, from, to);
    }

    void beforeEachSync(int node, CheckedRunnable<IOException> action) {
        disks.put(node, new Hazards() {
            @Override
            public void beforeSync() throws IOException {
                action.run();
            }
        });
    }

    /** Keeps a copy of a member's folder as it is now. A new leader's first entry renames the open segment, and may come at any time. */
    void photograph(int node) throws IOException {
        try {
            copyFolderOf(node);
        } catch (NoSuchFileException renamed) {
            if (!renamed.getFile().contains("log_inprogress")) {
                throw renamed;
            }
            photograph(node);
        }
    }

    private void copyFolderOf(int node) throws IOException {
        var copy = root.resolve("old-" + node);
        FileUtils.deleteFully(copy);
        Files.walkFileTree(folder(node), new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes) throws IOException {
                return visitFile(folder, attributes);
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                if (!isDraft(file)) {
                    Files.copy(file, copy.resolve(folder(node).relativize(file)));
                }
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                return isDraft(file) ? FileVisitResult.CONTINUE : super.visitFileFailed(file, failure);
            }
        });
    }

    private static boolean isDraft(Path file) {
        return file.toString().endsWith(".tmp");
    }

    void rollBack(int node) throws IOException {
        wipe(node);
        Files.move(root.resolve("old-" + node), folder(node));
    }

    void wipe(int node) throws IOException {
        FileUtils.deleteFully(folder(node));
    }

    void seat(List<Integer> seats) {
        seat(List.copyOf(running.keySet()), seats);
    }

    void seat(List<Integer> told, List<Integer> seats) {
        seat(told, seats, new Sites(config.members()));
    }

    void seat(List<Integer> told, List<Integer> seats, Sites sites) {
        seatAsOf(Long.MAX_VALUE, told, seats, sites);
    }

    void seatAsOf(long term, List<Integer> told, List<Integer> seats, Sites sites) {
        told.forEach(node ->
                log(node).seat(term, seats.stream().map(config.members()::get).toList(), sites));
    }

    void moveSeats(List<Integer> seats) {
        seat(seats);
        await(
                "the seats are " + seats,
                () -> seats.stream()
                        .allMatch(node -> Set.copyOf(log(node).seats()).equals(Set.copyOf(seats))));
        awaitCounting(seats);
    }

    List<Integer> leaders(List<Integer> among) {
        return among.stream().filter(node -> log(node).state().leader() == node).toList();
    }

    int leader(List<Integer> among) {
        var leaders = new ArrayList<Integer>();
        await("one of " + among + " leads", () -> leaders.addAll(leaders(among)));
        return leaders.getFirst();
    }

    /** Returns the next leader. */
    int handOver() {
        int leader = leader(FIVE);
        var others = FIVE.stream().filter(node -> node != leader).toList();
        var next = new ArrayList<Integer>();
        await("node " + leader + " has handed over", () -> {
            log(leader).handOver();
            pause(Settings.ELECTION_MAX);
            return next.addAll(leaders(others));
        });
        return next.getFirst();
    }

    void commit(String text, List<Integer> readers) {
        commit(List.of(text), readers);
    }

    /** A busy machine may change the leader at any time, so each new one proposes what is still missing. */
    void commit(List<String> texts, List<Integer> readers) {
        commit(texts, readers, readers);
    }

    void commit(List<String> texts, List<Integer> readers, List<Integer> proposers) {
        var tried = new HashSet<Long>();
        await(readers + " hold " + texts.getLast(), () -> {
            for (int leader : leaders(proposers)) {
                if (tried.add(log(leader).state().term())) {
                    var held = texts(leader);
                    texts.stream()
                            .filter(text -> !held.contains(text))
                            .forEach(text -> log(leader).append(text.getBytes(UTF_8)));
                }
            }
            return readers.stream().allMatch(node -> texts(node).containsAll(texts));
        });
    }

    /** The committed entries above the trim point. */
    List<ReplicatedLog.Entry> entries(int node) {
        for (long after = 0; ; after++) {
            if (log(node).read(after, Integer.MAX_VALUE) instanceof ReplicatedLog.Entries span) {
                return span.entries();
            }
        }
    }

    List<String> texts(int node) {
        return entries(node).stream()
                .filter(entry -> entry.bytes().length < 100)
                .map(entry -> new String(entry.bytes(), UTF_8))
                .distinct()
                .toList();
    }

    /** Commits three entries of the largest size, which take a segment each. */
    void fill(List<Integer> readers) {
        int before = entries(leader(readers)).size();
        var tried = new HashSet<List<Long>>();
        await("the large entries are committed", () -> {
            int leader = leader(readers);
            long held = entries(leader).size();
            if (held < before + 3 && tried.add(List.of(log(leader).state().term(), held))) {
                log(leader).append(new byte[ReplicatedLog.MAX_ENTRY_BYTES]);
            }
            return held >= before + 3;
        });
    }

    /** The index of the last committed proposal. */
    long tip(int node) {
        return entries(node).getLast().index();
    }

    void assertNoLeader(List<Integer> among) {
        watch(() -> assertThat(leaders(among)).as("leaders").isEmpty());
    }

    void awaitCounting(List<Integer> nodes) {
        await(
                nodes + " count",
                () -> nodes.stream().allMatch(node -> log(node).state().counts()));
    }

    void await(String what, BooleanSupplier condition) {
        var waiting = new Stopwatch();
        while (!condition.getAsBoolean()) {
            if (waiting.passed(PATIENCE)) {
                var states = new TreeMap<Integer, Object>();
                running.forEach((node, log) -> states.put(node, log.state()));
                throw new AssertionError("Waited in vain until " + what + ": " + states + " " + failures);
            }
            pause(Duration.ofMillis(5));
        }
    }

    /** Real threads give no other way to see that something does not happen. */
    void watch(Runnable assertion) {
        for (var watching = new Stopwatch(); !watching.passed(LONG_ENOUGH); pause(Duration.ofMillis(5))) {
            assertion.run();
        }
    }

    static void pause(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private static void join(Thread thread) {
        try {
            thread.join();
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    @Override
    public void close() {
        stop(List.copyOf(running.keySet()));
        assertThat(failures).isEmpty();
    }
}
