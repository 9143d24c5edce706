package ringwatch.serve.api;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** A whole response. */
record Reply(int status, String contentType, byte[] body, Map<String, String> headers) {
    static final String JSON = "application/json";
    static final String NDJSON = "application/x-ndjson";
    static final String XML = "application/xml";

    static Reply ok(String contentType, byte[] body) {
        return new Reply(200, contentType, body, Map.of());
    }

    /** A 200 with one JSON object. */
    static Reply ok(Json.Members members) {
        return new Answer(200, members).reply();
    }

    Reply with(Map<String, String> moreHeaders) {
        var all = new HashMap<>(headers);
        all.putAll(moreHeaders);
        return new Reply(status, contentType, body, all);
    }

    Reply withStatus(int other) {
        return new Reply(other, contentType, body, headers);
    }

    /** For a handler that has nothing to wait for. */
    CompletionStage<Reply> now() {
        return CompletableFuture.completedFuture(this);
    }
}
