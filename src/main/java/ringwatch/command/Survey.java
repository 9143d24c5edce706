package ringwatch.command;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import ringwatch.config.ClusterFolder;
import ringwatch.model.Member;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Asks all nodes at once how they are. It uses the JDK's plain HTTP connection, because {@code status} has two seconds
 * in all and must ask each node once, where the client would load a network stack and try other nodes.
 */
public final class Survey {
    /** Not virtual threads: their poller never leaves native code, for which an exiting JVM waits 300 ms. */
    private static final Executor THREAD_EACH =
            task -> Thread.ofPlatform().daemon().start(task);

    private final ClusterFolder folder;
    private final String token;
    private final Optional<SSLSocketFactory> tls;

    public Survey(ClusterFolder folder) {
        this.folder = folder;
        this.tls = folder.authority().map(Survey::trusting);
        this.token = folder.adminToken();
    }

    public List<NodeReport> take(Duration patience) {
        var members = folder.members();
        var answers = askAll(members, patience);
        long term = answers.stream()
                .mapToLong(answer -> answer.path("term").asLong(0))
                .max()
                .orElse(0);
        return IntStream.range(0, members.size())
                .mapToObj(i -> report(members.get(i), answers.get(i), term))
                .toList();
    }

    /** The nodes that do not answer this folder's admin token. */
    public List<Integer> unanswering(Duration patience) {
        var members = folder.members();
        var answers = askAll(members, patience);
        return IntStream.range(0, members.size())
                .filter(i -> !answers.get(i).has("pid"))
                .mapToObj(i -> members.get(i).id())
                .toList();
    }

    private List<JsonNode> askAll(List<Member> members, Duration patience) {
        var asked = members.stream()
                .map(member -> CompletableFuture.supplyAsync(() -> ask(member, patience), THREAD_EACH)
                        .completeOnTimeout(silence("no answer"), patience.toMillis(), MILLISECONDS))
                .toList();
        return asked.stream().map(CompletableFuture::join).toList();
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
                ready ? null : answer.path("problem").asString(""));
    }

    private static @Nullable Double hours(JsonNode field) {
        return field.isNumber() ? field.asDouble() : null;
    }

    private JsonNode ask(Member member, Duration patience) {
        try {
            var call = (HttpURLConnection)
                    folder.url(member).resolve("/v1/status").toURL().openConnection(Proxy.NO_PROXY);
            if (call instanceof HttpsURLConnection secure) {
                tls.ifPresent(secure::setSSLSocketFactory);
            }
            call.setConnectTimeout((int) patience.toMillis());
            call.setReadTimeout((int) patience.toMillis());
            call.setRequestProperty("Authorization", "Bearer " + token);
            return switch (call.getResponseCode()) {
                case HttpURLConnection.HTTP_OK -> JsonMapper.shared().readTree(call.getInputStream());
                case HttpURLConnection.HTTP_UNAUTHORIZED -> silence("its port refuses this folder's admin token");
                default -> silence("it answers " + call.getResponseCode());
            };
        } catch (IOException | JacksonException e) {
            return silence("no answer (" + e.getMessage() + ")");
        }
    }

    private static JsonNode silence(String problem) {
        return JsonMapper.shared().createObjectNode().put("problem", problem);
    }

    private static SSLSocketFactory trusting(Path authority) {
        try (var pem = Files.newInputStream(authority)) {
            var store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            store.setCertificateEntry(
                    "cluster", CertificateFactory.getInstance("X.509").generateCertificate(pem));
            var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            var context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context.getSocketFactory();
        } catch (IOException | GeneralSecurityException e) {
            throw new Failure("Cannot read the cluster's authority: " + e.getMessage());
        }
    }
}
