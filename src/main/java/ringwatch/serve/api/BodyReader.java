package ringwatch.serve.api;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import java.util.function.Function;
import ringwatch.base.input.BadInput;

/** Takes one request's body in, as far as its memory has room. Owned by its connection's thread. */
final class BodyReader {
    final Body body;

    private final HttpServerRequest request;
    private final RequestMemory memory;
    private final Function<String, Problem> notNow;
    private boolean isAskedFor;

    BodyReader(HttpServerRequest request, RequestMemory memory, Function<String, Problem> notNow) {
        this.request = request;
        this.memory = memory;
        this.notNow = notNow;
        body = new Body(BodyType.of(request.getHeader(HttpHeaders.CONTENT_TYPE)));
    }

    /** Judges what the headers say of the body, and charges it to a token's name from now on. */
    void accept(String name) {
        var encoding = request.getHeader(HttpHeaders.CONTENT_ENCODING);
        if (encoding != null && !encoding.equalsIgnoreCase("identity")) {
            throw new Problem(415, "Content-Encoding: got " + BadInput.shown(encoding) + ", expected none");
        }
        var declared = request.getHeader(HttpHeaders.CONTENT_LENGTH);
        long length = declared == null ? 0 : Long.parseLong(declared);
        body.type().checkSize(length);
        boolean small = declared == null ? body.type() == BodyType.JSON : length <= Body.SMALL_BYTES;
        var writes = small ? Budget.Lane.SMALL_WRITES : Budget.Lane.LARGE_WRITES;
        requireRoom(memory.tryMoveTo(name, Routes.isRead(request.method()) ? Budget.Lane.READS : writes));
    }

    /** For a client that waits for {@code 100 Continue}. */
    void askForBody() {
        if (waitsToBeAsked()) {
            isAskedFor = true;
            request.response().writeContinue();
        }
    }

    void add(Buffer piece) {
        claim(RequestMemory.bytesOf(piece));
        body.add(piece);
    }

    void claim(long bytes) {
        requireRoom(memory.tryGrow(bytes));
    }

    /** A client that was never asked may or may not send its body now, so what follows on the connection cannot be understood. */
    boolean spoilsConnection() {
        return request.version() != HttpVersion.HTTP_2 && waitsToBeAsked() && !isAskedFor;
    }

    private void requireRoom(boolean hasRoom) {
        if (!hasRoom) {
            throw notNow.apply("it holds too much of this token's requests and replies");
        }
    }

    private boolean waitsToBeAsked() {
        return "100-continue".equalsIgnoreCase(request.getHeader(HttpHeaders.EXPECT));
    }
}
