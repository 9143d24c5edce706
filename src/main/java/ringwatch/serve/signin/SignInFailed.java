package ringwatch.serve.signin;

/** Nobody was signed in. The message is for the person who tried. */
public final class SignInFailed extends RuntimeException {
    public enum Kind {
        /** The provider did not vouch for her. */
        UNPROVEN,
        /** It did, but she may not come in. */
        UNWANTED,
        /** It cannot be asked now, or its answer cannot be read. */
        UNAVAILABLE
    }

    private final Kind kind;

    SignInFailed(Kind kind, String message) {
        super(message, null, false, false);
        this.kind = kind;
    }

    public Kind kind() {
        return kind;
    }
}
