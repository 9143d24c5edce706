package ringwatch.serve.api;

import com.esotericsoftware.kryo.KryoException;
import java.util.Optional;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Grant;
import ringwatch.cluster.ledger.Archives;
import ringwatch.serve.Service;
import ringwatch.serve.archive.Answer;
import ringwatch.serve.archive.Request;

/** What the {@code archive} command speaks. */
record ArchiveRoutes(Service service) {
    void addTo(Routes routes) {
        routes.add("POST", "/v1/archive", Access.ARCHIVER, this::answer);
    }

    /** It reserves no memory: the node bounds these reads itself, and an overload must not stop the archive. */
    private CompletionStage<Reply> answer(Call call) {
        var request = parse(call.body().take())
                .orElseThrow(() -> new BadInput("body: expected a request of this release's archive command"));
        if (request.wish() instanceof Request.Tell(var note)
                && !isOfAnArchiver(note)
                && call.caller().role() != Grant.Role.ADMIN) {
            throw new Problem(403, "Authorization: the role archiver may only tell how far an archive has come");
        }
        return service.controls()
                .archive(request)
                .thenApplyAsync(
                        answer -> Reply.ok("application/octet-stream", Answer.SEALED.seal(answer)), call.workers());
    }

    private static boolean isOfAnArchiver(Archives.@Nullable Note note) {
        return note == null
                || note instanceof Archives.Note.Began
                || note instanceof Archives.Note.Reached
                || note instanceof Archives.Note.Remounted;
    }

    private static Optional<Request> parse(byte[] body) {
        try {
            return Request.SEALED.open(body);
        } catch (IllegalArgumentException | KryoException | IndexOutOfBoundsException _) {
            return Optional.empty();
        }
    }
}
