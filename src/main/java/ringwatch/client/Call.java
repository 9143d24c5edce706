package ringwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.vertx.core.http.HttpMethod;
import java.net.URLEncoder;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP call.
 *
 * @param path with its query, already encoded
 * @param repeatable whether it is harmless to send it again when it may already have taken effect
 * @param token null for the client's own
 * @param position its {@link #POSITION_HEADER}, or null to leave that to the client
 * @param bank its {@link #BANK_HEADER}, or null for the client's own, if that has one
 * @param waitSeconds how long its answer may wait for a resolution
 */
public record Call(
        HttpMethod method,
        String path,
        @Nullable String contentType,
        byte[] body,
        boolean repeatable,
        @Nullable String token,
        @Nullable Long position,
        @Nullable String bank,
        int waitSeconds) {
    public static final String JSON = "application/json";
    public static final String NDJSON = "application/x-ndjson";
    public static final String XML = "application/xml";

    /** In an answer, the position that it is as of. A change that has it undoes nothing above that position. */
    public static final String POSITION_HEADER = "Ringwatch-Position";

    /** The bank that a switch's token acts as, percent-encoded. */
    public static final String BANK_HEADER = "Ringwatch-Bank";

    /** In a strained node's answers to transfers: how many it wants, from 1 to 99, for each hundred that a node with room gets. */
    public static final String WEIGHT_HEADER = "Ringwatch-Weight";

    private static final byte[] NO_BODY = {};
    private static final int SMALL_BYTES = 512;
    private static final String TRANSFERS = "/v1/transfers";
    private static final Pattern OVERWRITING = Pattern.compile(
            "/v1/(accounts|identifiers|flags|numberings|high-risk|rules|retention|provider|(accounts|cases)/[^/]+/actions)(\\?.*)?");

    /** A node takes 16 KiB of headers, and the client adds some of its own. */
    private static final int MAX_HEADER_CHARS = 15_000;

    public Call {
        token = token == null ? null : token.strip();
    }

    public Call(HttpMethod method, String path, @Nullable String contentType, byte[] body, boolean repeatable) {
        this(method, path, contentType, body, repeatable, null, null, null, 0);
    }

    /** The same call with another token, for a gateway that sends for many banks over the same connections. */
    public Call as(String otherToken) {
        return new Call(method, path, contentType, body, repeatable, otherToken, position, bank, waitSeconds);
    }

    /** The same call as one of the banks, for a token of the role {@code switch}. */
    public Call forBank(String name) {
        return new Call(method, path, contentType, body, repeatable, token, position, name, waitSeconds);
    }

    /** The same submission or read of a transfer, whose answer waits up to so many seconds, and 10 at most, for a resolution. */
    public Call waiting(int seconds) {
        return new Call(method, path, contentType, body, repeatable, token, position, bank, seconds);
    }

    /** The same change, worked out from what an answer showed. It gets 412 if it would undo anything that came after that answer. */
    public Call after(Reply shown) {
        return at(shown.position().orElseThrow(() -> new IllegalArgumentException("That answer has no position")));
    }

    Call at(long seenThrough) {
        return new Call(method, path, contentType, body, repeatable, token, seenThrough, bank, waitSeconds);
    }

    /** Why no node would take it, if so. The words never quote a token. */
    Optional<String> fault(String clientsToken) {
        var bearer = Objects.requireNonNullElse(token, clientsToken);
        var type = Objects.requireNonNullElse(contentType, "");
        if (path.length() + bearer.length() + type.length() > MAX_HEADER_CHARS) {
            return Optional.of(
                    "its path, token and content type are too long: over " + MAX_HEADER_CHARS + " characters");
        }
        return fitsAHeader(path) && fitsAHeader(bearer) && fitsAHeader(type)
                ? Optional.empty()
                : Optional.of("its path, token or content type has a line end or another control character");
    }

    private static boolean fitsAHeader(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (Character.isISOControl(text.charAt(i))) {
                return false;
            }
        }
        return true;
    }

    boolean isTransfers() {
        return path.equals(TRANSFERS);
    }

    boolean isChange() {
        return !method.equals(HttpMethod.GET) && !isTransfers();
    }

    /** Whether it can replace what someone else has set, and does not say what its sender has seen. */
    boolean lacksPosition() {
        return position == null && isChange() && OVERWRITING.matcher(path).matches();
    }

    boolean isSmallTransfer() {
        return body.length <= SMALL_BYTES && isTransfers();
    }

    boolean isChunk() {
        return method.equals(HttpMethod.PUT) && path.startsWith("/v1/imports/");
    }

    /** Whether a sound node takes about a second over it, and works on only a few at once. */
    boolean takesLong() {
        return isChunk() || path.equals("/v1/backtest");
    }

    public static Call get(String path) {
        return new Call(HttpMethod.GET, path, null, NO_BODY, true);
    }

    /** Transfers carry their ids, so the cluster recognises a resend. */
    public static Call transfers(String contentType, byte[] body) {
        return new Call(HttpMethod.POST, TRANSFERS, contentType, body, true);
    }

    /** Sent again only when it was certainly not saved: a late second copy could undo someone's newer change. */
    public static Call post(String path, String contentType, byte[] body) {
        return new Call(HttpMethod.POST, path, contentType, body, false);
    }

    public static Call put(String path, String contentType, byte[] body) {
        return new Call(HttpMethod.PUT, path, contentType, body, true);
    }

    /** Sent again only when it was certainly not saved: a second copy would find nothing left to delete. */
    public static Call delete(String path) {
        return new Call(HttpMethod.DELETE, path, null, NO_BODY, false);
    }

    /** The same call, for a route that answers a second copy as it did the first. */
    public Call asRepeatable() {
        return new Call(method, path, contentType, body, true, token, position, bank, waitSeconds);
    }

    /** Percent-encodes an id or a cursor, for a path or a query. */
    public static String encode(String text) {
        var encoded = URLEncoder.encode(text, UTF_8).replace("+", "%20");
        return text.equals(".") || text.equals("..") ? encoded.replace(".", "%2E") : encoded;
    }
}
