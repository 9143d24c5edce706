package ringwatch.base.input;

/** Input that is refused. The message is for its sender, and it has no stack trace, since nothing here went wrong. */
public final class BadInput extends RuntimeException {
    private static final int MAX_SHOWN_CHARS = 80;

    public BadInput(String message) {
        super(message, null, false, false);
    }

    public BadInput(String field, String came, String accepted) {
        this(field + ": got \"" + shown(came) + "\", expected " + accepted);
    }

    public static BadInput missing(String field, String accepted) {
        return new BadInput(field + ": missing, expected " + accepted);
    }

    /** The start of someone's text, with nothing in it that a terminal, a log or an XML reply could trip over. */
    public static String shown(String text) {
        if (Names.isPrintable(text, MAX_SHOWN_CHARS)) {
            return text;
        }
        var shown = new StringBuilder();
        text.codePoints().limit(MAX_SHOWN_CHARS).forEach(c -> {
            if (Names.isPrintable(c)) {
                shown.appendCodePoint(c);
            } else {
                shown.append("\\u%04x".formatted(c));
            }
        });
        return text.codePointCount(0, text.length()) > MAX_SHOWN_CHARS ? shown + "..." : shown.toString();
    }
}
