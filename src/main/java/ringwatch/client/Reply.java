package ringwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.util.List;
import java.util.OptionalLong;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The answer that ended a call.
 *
 * @param refusals how many times the call was answered 429 on the way
 * @param retries how many times it was sent again, for that or any other cause
 * @param position its {@link Call#POSITION_HEADER}, which the answer to a transfer does not have
 * @param unsavedNanos for transfers, how long after the call's start the first attempt that may have saved them was sent: one value for
 *     each line of {@link RingwatchClient#submitLines}, and else one for all
 */
public record Reply(
        int status, byte[] body, URI node, int refusals, int retries, OptionalLong position, List<Long> unsavedNanos) {
    public Reply(int status, byte[] body, URI node, int refusals, int retries, OptionalLong position) {
        this(status, body, node, refusals, retries, position, List.of());
    }

    public Reply(int status, byte[] body, URI node, int refusals, int retries) {
        this(status, body, node, refusals, retries, OptionalLong.empty());
    }

    public String text() {
        return new String(body, UTF_8);
    }

    public JsonNode json() {
        return JsonMapper.shared().readTree(body);
    }

    /** The lines of an NDJSON answer. */
    public List<JsonNode> lines() {
        return text().lines().map(JsonMapper.shared()::readTree).toList();
    }

    /** This reply, if its status is one of success. */
    public Reply orThrow() {
        if (status / 100 != 2) {
            throw new CallFailed(problem());
        }
        return this;
    }

    /** What went wrong, for people. */
    public String problem() {
        var detail = text().startsWith("{") ? json().path("detail").asString(text()) : text();
        return node + " answered " + status + ": " + detail;
    }
}
