package ringwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.stream.Collectors;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The lines of an answer to many transfers. A node's 429 speaks of one attempt, and the client's must speak of them all. */
final class AnswerLines {
    private static final int REFUSED = 429;
    private static final int UNKNOWN = 504;

    private AnswerLines() {}

    static boolean isUnsettled(String line) {
        int status = status(line);
        return status == REFUSED || status == 503 || status == UNKNOWN;
    }

    static boolean isRefused(String line) {
        return status(line) == REFUSED;
    }

    /** A transfer's newer answer, in the light of the one that it had before, which is empty at first. */
    static String after(String earlier, String newer) {
        return !earlier.isEmpty() && status(earlier) == UNKNOWN ? inDoubt(newer) : newer;
    }

    /** For a transfer that another attempt may have saved. */
    static String inDoubt(String line) {
        if (!isRefused(line)) {
            return line;
        }
        return unknown((ObjectNode) JsonMapper.shared().readTree(line), "This was refused");
    }

    /** The problem document of a whole call that an attempt may have saved. */
    static byte[] unknown(String lastAttempt) {
        return unknown(JsonMapper.shared().createObjectNode(), lastAttempt).getBytes(UTF_8);
    }

    private static String unknown(ObjectNode problem, String lastAttempt) {
        return problem.put("title", "Gateway Timeout")
                .put("status", UNKNOWN)
                .put("detail", lastAttempt + ", but some attempt may have saved it. Send the same again")
                .toString();
    }

    /** Leaves an answer with no refused line as it is, such as a single transfer's row. */
    static byte[] allInDoubt(byte[] body) {
        var text = new String(body, UTF_8);
        if (!text.contains("\"status\":" + REFUSED)) {
            return body;
        }
        return text.lines()
                .map(line -> inDoubt(line) + "\n")
                .collect(Collectors.joining())
                .getBytes(UTF_8);
    }

    private static int status(String line) {
        // Inside a JSON string a quote is escaped, so this text can only be the field itself.
        return line.contains("\"status\":200")
                ? 200
                : JsonMapper.shared().readTree(line).path("status").asInt(0);
    }
}
