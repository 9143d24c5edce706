package ringwatch.tools.archive;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.model.Member;
import ringwatch.client.Reply;
import ringwatch.serve.archive.Answer;
import ringwatch.serve.archive.Archiver;
import ringwatch.serve.archive.Request;
import ringwatch.tools.command.StatusPoll;

/** Asks one node at a time, and just that one. The usual client would choose the node itself. */
final class HttpCluster implements Archiver.Cluster {
    private final ClusterFolder folder;
    private final Executor loop;
    private final HttpClient http;

    HttpCluster(ClusterFolder folder, Executor loop) {
        this.folder = folder;
        this.loop = loop;
        var client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY);
        folder.authority().map(StatusPoll::trusting).ifPresent(client::sslContext);
        http = client.build();
    }

    /** It reads the token for each request, and so follows a new one. */
    @Override
    public void ask(Member node, Request request, long patienceNanos, Consumer<Answer> then) {
        var url = folder.url(node);
        var sent = http.sendAsync(
                HttpRequest.newBuilder(url.resolve("/v1/archive"))
                        .header("Authorization", "Bearer " + folder.adminToken())
                        .header("Content-Type", "application/octet-stream")
                        .POST(HttpRequest.BodyPublishers.ofByteArray(Request.SEALED.seal(request)))
                        .build(),
                HttpResponse.BodyHandlers.ofByteArray());
        var _ = sent.handle((response, failure) -> failure == null
                        ? answerIn(new Reply(response.statusCode(), response.body(), url, 0, 0))
                        : new Answer.Unavailable(
                                url + " does not answer: " + Objects.requireNonNullElse(failure.getCause(), failure)))
                .exceptionally(unreadable -> new Answer.Unavailable(String.valueOf(unreadable.getMessage())))
                .completeOnTimeout(new Answer.Unavailable(url + " did not answer in time"), patienceNanos, NANOSECONDS)
                .thenAccept(answer -> {
                    sent.cancel(true);
                    loop.execute(() -> then.accept(answer));
                });
    }

    private static Answer answerIn(Reply reply) {
        return reply.status() != 200
                ? new Answer.Unavailable(reply.problem())
                : Answer.SEALED.open(reply.body()).orElse(new Answer.Unavailable("an answer fails its checksum"));
    }
}
