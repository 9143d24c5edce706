package ringwatch.serve.api;

import com.esotericsoftware.kryo.KryoException;
import java.util.Optional;
import java.util.concurrent.CompletionStage;
import ringwatch.base.input.BadInput;
import ringwatch.serve.Service;
import ringwatch.serve.archive.Answer;
import ringwatch.serve.archive.Request;

/** What the {@code archive} command speaks. */
record ArchiveRoutes(Service service) {
    void addTo(Routes routes) {
        routes.add("POST", "/v1/archive", Access.ADMIN, this::answer);
    }

    /** It reserves no memory: the node bounds these reads itself, and an overload must not stop the archive. */
    private CompletionStage<Reply> answer(Call call) {
        var request = parse(call.body().take())
                .orElseThrow(() -> new BadInput("body: expected a request of this release's archive command"));
        return service.controls()
                .archive(request)
                .thenApplyAsync(
                        answer -> Reply.ok("application/octet-stream", Answer.SEALED.seal(answer)), call.workers());
    }

    private static Optional<Request> parse(byte[] body) {
        try {
            return Request.SEALED.open(body);
        } catch (IllegalArgumentException | KryoException | IndexOutOfBoundsException _) {
            return Optional.empty();
        }
    }
}
