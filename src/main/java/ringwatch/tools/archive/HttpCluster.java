package ringwatch.tools.archive;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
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
import ringwatch.tools.command.Failure;

/** Asks one node at a time, and just that one. The usual client would choose the node itself. */
final class HttpCluster implements Archiver.Cluster, AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final Duration PAUSE = Duration.ofMillis(100);

    private final ClusterFolder folder;
    private final Path tokenFile;
    private final Executor loop;
    private final SingleCalls calls;

    HttpCluster(ClusterFolder folder, Path tokenFile, Executor loop) {
        this.tokenFile = tokenFile;
        this.folder = folder;
        this.loop = loop;
        calls = new SingleCalls(folder.authority());
    }

    /** It reads the token for each request, and so follows a new one. */
    @Override
    public void ask(Member node, Request request, long patienceNanos, Consumer<Answer> then) {
        var url = folder.url(node);
        var _ = calls.post(url, "/v1/archive", token(), Request.SEALED.seal(request), patienceNanos)
                .handle((reply, failure) -> failure == null ? answerIn(reply) : silence(url, failure))
                .exceptionally(unreadable -> new Answer.Unavailable(String.valueOf(unreadable.getMessage())))
                .thenAcceptAsync(then, loop);
    }

    /** Asks one node after another, on the caller's thread, until one tells what the ledger says. */
    Answer.Standing awaitStanding(Consumer<String> onSetback) throws InterruptedException {
        var request = new Request(folder.config().id().toString(), new Request.Tell(null));
        while (true) {
            for (var node : folder.members()) {
                var answer = new CompletableFuture<Answer>();
                ask(node, request, PATIENCE.toNanos(), answer::complete);
                switch (answer.join()) {
                    case Answer.Standing standing -> {
                        return standing;
                    }
                    case Answer.OtherCluster(var id) ->
                        throw new Failure("The nodes are those of another cluster, " + id);
                    case Answer.Unavailable(var cause) -> onSetback.accept(cause);
                    default -> throw new IllegalStateException("A node answered another request");
                }
                Thread.sleep(PAUSE);
            }
        }
    }

    private String token() {
        try {
            return Files.readString(tokenFile).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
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
