package ringwatch.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The calls that follow a decision. The cluster knows an outcome, a report or a flag when it comes again, so the client repeats those after a
 * lost answer. It never repeats an action or an answer to a request: a copy that it left behind could let money go later. Any thread may use it.
 */
public record FollowUps(RingwatchClient client) {
    /** The transfer's present status, as a pacs.002. */
    public CompletableFuture<Reply> statusReport(String transfer) {
        return client.get("/v1/transfers/" + Call.encode(transfer) + "?format=xml");
    }

    public CompletableFuture<Reply> settled(String transfer) {
        return outcome(transfer, object().put("outcome", "settled"));
    }

    public CompletableFuture<Reply> rejected(String transfer) {
        return outcome(transfer, object().put("outcome", "rejected"));
    }

    /** With no amount, all of it is returned. */
    public CompletableFuture<Reply> returned(String transfer, String returnId, @Nullable String amount) {
        return outcome(
                transfer,
                object().put("outcome", "returned").put("id", returnId).put("amount", amount));
    }

    /** Takes a return back. */
    public CompletableFuture<Reply> returnRejected(String transfer, String returnId) {
        return outcome(transfer, object().put("outcome", "return_rejected").put("id", returnId));
    }

    /** NDJSON, or a pacs.002, pacs.004 or camt.056. The reply has a line for each, and one with 429 or 504 is to be sent again. */
    public CompletableFuture<Reply> outcomes(String contentType, byte[] body) {
        return client.call(Call.post("/v1/outcomes", contentType, body).asRepeatable());
    }

    /** Reports a transfer as fraud, which opens its one case. */
    public CompletableFuture<Reply> report(String transfer, String why) {
        return post("/v1/transfers/" + Call.encode(transfer) + "/report", object().put("why", why));
    }

    /** The same for a payment that another bank made to one of this bank's accounts. */
    public CompletableFuture<Reply> reportReceived(String payingBank, String transfer, String why) {
        return post(
                "/v1/transfers/" + Call.encode(transfer) + "/report?of=" + Call.encode(payingBank),
                object().put("why", why));
    }

    /** Of a transfer that waits, as {@code client.page("waiting", …)} lists them. It overrules nothing. */
    public CompletableFuture<Reply> release(String transfer, String why) {
        return act(transfer, "release", why);
    }

    public CompletableFuture<Reply> reject(String transfer, String why) {
        return act(transfer, "reject", why);
    }

    /** A bank can flag only an account whose row names it. A second copy undoes no removal that came after the call. */
    public CompletableFuture<Reply> flagMule(String account) {
        return client.overwrite(
                callOf("/v1/flags", object().put("subject", account).put("flag", "mule"))
                        .asRepeatable());
    }

    public CompletableFuture<Reply> trace(String transfer, int hops, Duration within) {
        return client.get("/v1/transfers/" + Call.encode(transfer) + "/trace?hops=" + hops + "&within=" + within);
    }

    /** Approves or declines another name's request, or withdraws one's own. */
    public CompletableFuture<Reply> answer(String requestId, boolean approve) {
        return answer(requestId, approve, null);
    }

    /** With the {@code seen} of the request as it was read, which an approval needs if there is a warning in its standing. */
    public CompletableFuture<Reply> answer(String requestId, boolean approve, @Nullable String seen) {
        return client.call(callOf(
                "/v1/approvals/" + Call.encode(requestId),
                object().put("approve", approve).put("seen", seen)));
    }

    /** Those that a row with this {@code rules_version} was decided by. */
    public CompletableFuture<Reply> rules(long version) {
        return client.get("/v1/rules?version=" + version);
    }

    private CompletableFuture<Reply> act(String transfer, String action, String why) {
        return client.call(callOf(
                "/v1/transfers/" + Call.encode(transfer) + "/actions",
                object().put("action", action).put("why", why)));
    }

    private CompletableFuture<Reply> outcome(String transfer, ObjectNode body) {
        return post("/v1/transfers/" + Call.encode(transfer) + "/outcome", body);
    }

    private CompletableFuture<Reply> post(String path, ObjectNode body) {
        return client.call(callOf(path, body).asRepeatable());
    }

    private static Call callOf(String path, ObjectNode body) {
        return Call.post(path, Call.JSON, JsonMapper.shared().writeValueAsBytes(body));
    }

    private static ObjectNode object() {
        return JsonMapper.shared().createObjectNode();
    }
}
