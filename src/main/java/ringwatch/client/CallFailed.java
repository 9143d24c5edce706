package ringwatch.client;

/** No node answered a call in time, or one answered with an error. The message says which, for people. */
public final class CallFailed extends RuntimeException {
    public CallFailed(String message) {
        super(message);
    }
}
