package ringwatch.tools.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.AuthorityFile;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.model.Member;
import ringwatch.base.net.EveryAddress;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Asks all nodes at once how they are. It uses the JDK's plain HTTP connection, because {@code status} has two seconds
 * in all and must ask each node once, where the client would load a network stack and try other nodes.
 */
public final class StatusPoll {
    /** Not virtual threads: their poller never leaves native code, for which an exiting JVM waits 300 ms. */
    private static final Executor THREAD_EACH =
            task -> Thread.ofPlatform().daemon().start(task);

    /** Nodes tell each other how they are four times a second. */
    private static final Duration SECOND_LOOK = Duration.ofMillis(260);

    /** A cold JVM that shakes hands with dozens of nodes at once finishes with none in time. */
    private static final int ASKED_AT_ONCE = 8;

    /** A silent node costs no work, so it gives up its turn after this part of the patience. */
    private static final int TURNS_IN_PATIENCE = 3;

    private final ClusterFolder folder;
    private final String token;
    private final Optional<SSLSocketFactory> tls;

    public StatusPoll(ClusterFolder folder) {
        this.folder = folder;
        this.tls = folder.authority()
                .map(StatusPoll::trusting)
                .map(context -> new EveryAddress(context.getSocketFactory()));
        this.token = folder.adminToken();
    }

    /** The notes are what a node that is ready says of the whole cluster. */
    public record Overview(List<NodeReport> nodes, List<String> notes) {}

    public List<NodeReport> take(Duration patience) {
        return overview(patience).nodes;
    }

    /** For a command that acts on who runs: it takes no hearsay, and waits until each node has answered or its socket gives up. */
    public List<NodeReport> takeFromEach(Duration patience) {
        var members = folder.members();
        return overviewOf(members, all(askAll(members, patience, member -> ask(member, patience)))).nodes;
    }

    public Overview overview(Duration patience) {
        var members = folder.members();
        var asked = askAll(members, patience, member -> ask(member, patience));
        // With no witness, this process may be what is slow. Then only a socket's own timeout shows a node to be
        // silent.
        var answers = withHearsay(members, within(patience, late(), asked)).orElseGet(() -> all(asked));
        return overviewOf(members, answers);
    }

    private Overview overviewOf(List<Member> members, List<JsonNode> answers) {
        long term = answers.stream()
                .mapToLong(answer -> answer.path("term").asLong(0))
                .max()
                .orElse(0);
        var nodes = IntStream.range(0, members.size()).mapToObj(i -> report(members.get(i), answers.get(i), term));
        var notes = answers.stream()
                .filter(answer -> answer.has("notes") && answer.path("ready").asBoolean(false))
                .limit(1)
                .flatMap(answer -> answer.path("notes").valueStream())
                .map(JsonNode::asString);
        return new Overview(nodes.toList(), notes.toList());
    }

    /** The nodes that do not answer this folder's admin token. */
    public List<Integer> unanswering(Duration patience) {
        var members = folder.members();
        var answers = statuses(members, patience);
        return IntStream.range(0, members.size())
                .filter(i -> !answers.get(i).has("pid"))
                .mapToObj(i -> members.get(i).id())
                .toList();
    }

    /** The nodes that this folder lists and the cluster has removed, by one node's word. None if that does not answer. */
    public List<Member> departed(int askedNode, Duration patience) {
        try {
            var answer = JsonMapper.shared()
                    .readTree(open(folder.member(askedNode), "/v1/nodes", patience)
                            .getInputStream());
            var present = answer.required("items")
                    .valueStream()
                    .map(item -> item.required("id").asInt())
                    .toList();
            int nextId = answer.required("next_id").asInt();
            return folder.members().stream()
                    .filter(member -> member.id() < nextId && !present.contains(member.id()))
                    .toList();
        } catch (IOException | JacksonException _) {
            return List.of();
        }
    }

    /** Each node's Prometheus text, which is empty if it does not answer. */
    public List<String> metrics(Duration patience) {
        var asked = askAll(folder.members(), patience, member -> {
            try {
                return new String(
                        open(member, "/metrics", patience).getInputStream().readAllBytes(), UTF_8);
            } catch (IOException _) {
                return "";
            }
        });
        return within(patience, "", asked);
    }

    private List<JsonNode> statuses(List<Member> members, Duration patience) {
        return within(patience, late(), askAll(members, patience, member -> ask(member, patience)));
    }

    /** Returns once the last has had its turn, so that no node counts as late before it is asked. */
    private static <T> List<CompletableFuture<T>> askAll(
            List<Member> members, Duration patience, Function<Member, T> ask) {
        var turns = new Semaphore(ASKED_AT_ONCE);
        var all = new ArrayList<CompletableFuture<T>>();
        for (var member : members) {
            turns.acquireUninterruptibly();
            var answer = CompletableFuture.supplyAsync(() -> ask.apply(member), THREAD_EACH);
            var _ = answer.copy()
                    .orTimeout(patience.toMillis() / TURNS_IN_PATIENCE, MILLISECONDS)
                    .whenComplete((_, _) -> turns.release());
            all.add(answer);
        }
        return all;
    }

    private static <T> List<T> within(Duration patience, T ifLate, List<CompletableFuture<T>> asked) {
        return all(asked.stream()
                .map(answer -> answer.copy().completeOnTimeout(ifLate, patience.toMillis(), MILLISECONDS))
                .toList());
    }

    private static <T> List<T> all(List<CompletableFuture<T>> asked) {
        return asked.stream().map(CompletableFuture::join).toList();
    }

    /**
     * A node may be too busy to answer in time, or this process too cold to shake hands with all. It is then shown as a
     * peer sees it, but only if the peer sees it move on meanwhile, which a frozen node does not. Empty if no peer tells.
     */
    private Optional<List<JsonNode>> withHearsay(List<Member> members, List<JsonNode> answers) {
        var witness = IntStream.range(0, members.size())
                .filter(i -> answers.get(i).has("peers"))
                .findFirst();
        if (answers.stream().noneMatch(answer -> answer.has("late"))) {
            return Optional.of(answers);
        }
        if (witness.isEmpty()) {
            return Optional.empty();
        }
        LockSupport.parkNanos(SECOND_LOOK.toNanos());
        var first = answers.get(witness.getAsInt());
        var second =
                statuses(List.of(members.get(witness.getAsInt())), SECOND_LOOK).getFirst();
        if (!second.has("peers")) {
            return Optional.empty();
        }
        return Optional.of(IntStream.range(0, members.size())
                .mapToObj(i -> {
                    var seen = peer(second, members.get(i));
                    long before =
                            peer(first, members.get(i)).path("written_index").asLong(Long.MAX_VALUE);
                    boolean movesOn = seen.path("written_index").asLong(0) > before;
                    return answers.get(i).has("late") && movesOn ? seen : answers.get(i);
                })
                .toList());
    }

    private static JsonNode peer(JsonNode answer, Member member) {
        return answer.path("peers")
                .valueStream()
                .filter(peer -> peer.path("id").asInt(-1) == member.id())
                .findFirst()
                .orElse(MissingNode.getInstance());
    }

    private NodeReport report(Member member, JsonNode answer, long newestTerm) {
        var claim = new NodeClaim(folder, member.id());
        var pid = claim.process().map(ProcessHandle::pid);
        if (pid.isEmpty() && answer.has("pid")) {
            pid = Optional.of(answer.path("pid").asLong());
        }
        boolean ready = answer.path("ready").asBoolean(false);
        // A leader that was cut off may not know yet that it has a successor.
        boolean leads = answer.path("leader").asInt(-1) == member.id()
                && answer.path("term").asLong(0) == newestTerm;
        return new NodeReport(
                member.id(),
                folder.url(member).toString(),
                answer.path("site").stringValue(member.site()),
                answer.path("version").stringValue(null),
                pid.orElse(null),
                claim.data().toString(),
                ready,
                leads ? "leader" : answer.path("seated").asBoolean(false) ? "follower" : null,
                answer.path("edges").asLong(0),
                answer.path("whole_shards").size(),
                answer.path("shards_to_fetch").asInt(0),
                answer.path("leaving").asBoolean(false),
                hours(answer.path("disk_hours_left")),
                hours(answer.path("memory_hours_left")),
                hours(answer.path("memory_hours_until_cold")),
                answer.path("hard_checks")
                        .valueStream()
                        .map(hard -> new NodeReport.HardChecks(
                                hard.path("sender").asString(),
                                hard.path("count").asInt(),
                                hard.path("over_quota").asBoolean()))
                        .toList(),
                ready ? null : answer.path("problem").asString(""));
    }

    private static @Nullable Double hours(JsonNode field) {
        return field.isNumber() ? field.asDouble() : null;
    }

    private JsonNode ask(Member member, Duration patience) {
        try {
            var call = open(member, "/v1/status", patience);
            return switch (call.getResponseCode()) {
                case HttpURLConnection.HTTP_OK -> JsonMapper.shared().readTree(call.getInputStream());
                case HttpURLConnection.HTTP_UNAUTHORIZED -> silence("its port refuses this folder's admin token");
                default -> silence("it answers " + call.getResponseCode());
            };
        } catch (SocketTimeoutException _) {
            return late();
        } catch (IOException | JacksonException e) {
            return silence("no answer (" + e.getMessage() + ")");
        }
    }

    private HttpURLConnection open(Member member, String path, Duration patience) throws IOException {
        var call = (HttpURLConnection) folder.url(member).resolve(path).toURL().openConnection(Proxy.NO_PROXY);
        if (call instanceof HttpsURLConnection secure) {
            tls.ifPresent(secure::setSSLSocketFactory);
        }
        call.setConnectTimeout((int) patience.toMillis());
        call.setReadTimeout((int) patience.toMillis());
        call.setRequestProperty("Authorization", "Bearer " + token);
        return call;
    }

    private static JsonNode late() {
        return silence("no answer").put("late", true);
    }

    private static ObjectNode silence(String problem) {
        return JsonMapper.shared().createObjectNode().put("problem", problem);
    }

    public static SSLContext trusting(Path authority) {
        try {
            var trust = new AuthorityFile(authority);
            trust.read();
            var context = SSLContext.getInstance("TLS");
            context.init(null, new TrustManager[] {trust}, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new Failure("Cannot read the cluster's authority: " + e.getMessage());
        }
    }
}
