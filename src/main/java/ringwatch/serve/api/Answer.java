package ringwatch.serve.api;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * A status and one JSON object, which becomes either a whole reply or one line of it.
 *
 * @param hasId the object has its {@code id} already, and keeps it
 */
record Answer(int status, Json.Members members, boolean hasId) {
    private static final Map<String, String> RETRY_SOON = Map.of("retry-after", "1");

    Answer(int status, Json.Members members) {
        this(status, members, false);
    }

    Answer withId(@Nullable String id) {
        if (id == null || hasId) {
            return this;
        }
        Json.Members all = json -> {
            json.writeStringProperty("id", id);
            members.write(json);
        };
        return new Answer(status, all, true);
    }

    Answer and(Json.Members further) {
        return new Answer(
                status,
                json -> {
                    members.write(json);
                    further.write(json);
                },
                hasId);
    }

    Reply reply() {
        return new Reply(
                status,
                isProblem() ? "application/problem+json" : Reply.JSON,
                Json.bytes(json -> Json.line(json, members)),
                status == 429 || status == 503 ? RETRY_SOON : Map.of());
    }

    void writeLine(JsonGenerator json) {
        Json.line(json, _ -> {
            members.write(json);
            if (!isProblem()) {
                json.writeNumberProperty("status", status);
            }
        });
    }

    /** A problem document has a {@code status} of its own. */
    private boolean isProblem() {
        return status >= 400;
    }
}
