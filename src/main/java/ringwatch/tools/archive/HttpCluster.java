package ringwatch.tools.archive;

import java.net.URI;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.model.Member;
import ringwatch.client.Reply;
import ringwatch.client.SingleCalls;
import ringwatch.serve.archive.Answer;
import ringwatch.serve.archive.Archiver;
import ringwatch.serve.archive.Request;

/** Asks one node at a time, and just that one. The usual client would choose the node itself. */
final class HttpCluster implements Archiver.Cluster, AutoCloseable {
    private final ClusterFolder folder;
    private final Executor loop;
    private final SingleCalls calls;

    HttpCluster(ClusterFolder folder, Executor loop) {
        this.folder = folder;
        this.loop = loop;
        calls = new SingleCalls(folder.authority());
    }

    /** It reads the token for each request, and so follows a new one. */
    @Override
    public void ask(Member node, Request request, long patienceNanos, Consumer<Answer> then) {
        var url = folder.url(node);
        var _ = calls.post(url, "/v1/archive", folder.adminToken(), Request.SEALED.seal(request), patienceNanos)
                .handle((reply, failure) -> failure == null ? answerIn(reply) : silence(url, failure))
                .exceptionally(unreadable -> new Answer.Unavailable(String.valueOf(unreadable.getMessage())))
                .thenAcceptAsync(then, loop);
    }

    @Override
    public void close() {
        calls.close();
    }

    private static Answer silence(URI url, Throwable failure) {
        return new Answer.Unavailable(url
                + (failure instanceof TimeoutException ? " did not answer in time" : " does not answer: " + failure));
    }

    private static Answer answerIn(Reply reply) {
        return reply.status() != 200
                ? new Answer.Unavailable(reply.problem())
                : Answer.SEALED.open(reply.body()).orElse(new Answer.Unavailable("an answer fails its checksum"));
    }
}
