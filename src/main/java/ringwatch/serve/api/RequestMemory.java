package ringwatch.serve.api;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;

/** What one request takes of the {@link Budget}: of the share of all unknown tokens at first, and then of its own token's. */
final class RequestMemory {
    /** Roughly what the objects of a request, and of each piece of its body, take. */
    static final int REQUEST_BYTES = 4096;

    private static final int PIECE_BYTES = 128;

    /** So much of the headers is part of {@link #REQUEST_BYTES}. Each takes as much as a piece, beside its text. */
    private static final int USUAL_HEADER_BYTES = 2048;

    /** Without its body and its reply. */
    final long requestBytes;

    private final Budget budget;
    private Budget.Lease lease;
    private boolean hasShare;

    RequestMemory(Budget budget, HttpServerRequest request) {
        this.budget = budget;
        this.requestBytes = bytesOf(request);
        this.lease = budget.lease("", Budget.Lane.READS);
    }

    static long bytesOf(Buffer piece) {
        return PIECE_BYTES + (long) piece.length();
    }

    Budget.Lease lease() {
        return lease;
    }

    /** Returns whether the token's share has room for the request, and for as much of its body as has come. */
    boolean tryMoveTo(String name, Budget.Lane lane) {
        long bytes = Math.max(requestBytes, lease.bytes());
        release();
        lease = budget.lease(name, lane);
        hasShare = true;
        return tryGrow(bytes);
    }

    boolean tryGrow(long bytes) {
        return lease.tryGrow(bytes);
    }

    /** Holds just this much in its token's share. If that cannot be, it holds nothing and returns false. */
    boolean tryHold(long bytes) {
        if (hasShare && bytes <= lease.bytes()) {
            lease.resize(bytes);
        } else if (!hasShare || !lease.tryGrow(bytes - lease.bytes())) {
            release();
            return false;
        }
        return true;
    }

    void release() {
        lease.resize(0);
    }

    private static long bytesOf(HttpServerRequest request) {
        long headerBytes = String.valueOf(request.uri()).length();
        for (var header : request.headers()) {
            headerBytes +=
                    PIECE_BYTES + header.getKey().length() + header.getValue().length();
        }
        return REQUEST_BYTES + Math.max(0, headerBytes - USUAL_HEADER_BYTES);
    }
}
