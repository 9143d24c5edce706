package ringwatch.tools.command;

/** Ends a command with status 1 and this message, which tells the user the cause. */
public final class Failure extends RuntimeException {
    public Failure(String message) {
        super(message);
    }
}
