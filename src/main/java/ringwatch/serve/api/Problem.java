package ringwatch.serve.api;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.Set;
import ringwatch.cluster.mesh.NodeStatus;
import tools.jackson.core.JsonGenerator;

/** Ends a call with an RFC 9457 problem document. The message is its {@code detail}. */
final class Problem extends RuntimeException {
    private static final Set<Integer> NOTHING_SAVED = Set.of(412, 429, 503);

    private final int status;
    private final Map<String, String> headers;

    Problem(int status, String detail) {
        this(status, detail, Map.of());
    }

    Problem(int status, String detail, Map<String, String> headers) {
        super(detail, null, false, false);
        this.status = status;
        this.headers = headers;
    }

    static Problem refused(String cause) {
        return new Problem(429, "Not saved: " + cause);
    }

    static Problem unknown() {
        return new Problem(504, "It is not known whether this was saved. Send the same again.");
    }

    static Problem unavailable(String cause) {
        return new Problem(503, "This node cannot answer now: " + cause);
    }

    /** Unlike a refusal, this sends the client to other nodes at once, until this one is ready again. */
    static void requireReady(NodeStatus status) {
        if (!status.ready()) {
            throw unavailable(status.problem());
        }
    }

    /** For a call that had saved some of its work by then, and so must not end with a status which says that nothing is saved. */
    Problem afterSaving(String more) {
        var detail = String.valueOf(getMessage()).replaceFirst("\\.$", "") + ". " + more;
        return new Problem(NOTHING_SAVED.contains(status) ? 504 : status, detail, headers);
    }

    Answer answer() {
        return new Answer(status, this::write);
    }

    Reply reply() {
        return answer().reply().with(headers);
    }

    private void write(JsonGenerator json) {
        json.writeStringProperty("type", "about:blank");
        json.writeStringProperty("title", HttpResponseStatus.valueOf(status).reasonPhrase());
        json.writeNumberProperty("status", status);
        json.writeStringProperty("detail", getMessage());
    }
}
