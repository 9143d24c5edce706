package ringwatch.serve.iso;

import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Watches an envelope's text, which comes in pieces, for a message that is in CDATA, escaped or in Base64. */
final class MessageAsText implements Consumer<String> {
    private static final int KEPT_CHARS = 128;

    private static final Pattern TAG = Pattern.compile(
            "<(?:[\\w.-]{1,64}:)?(?:GrpHdr|Assgnmt|CdtTrfTxInf|TxInf|TxInfAndSts|OrgnlGrpInfAndSts)[\\s/>]");

    /** {@code <?xml} and {@code <Document}. */
    private static final Pattern BASE64 = Pattern.compile("(?:77u/)?(?:PD94bW|PERvY3VtZW50)");

    private String start = "";
    private String end = "";
    private boolean hasTag;

    @Override
    public void accept(String piece) {
        var text = (end + piece).stripLeading();
        hasTag = hasTag || TAG.matcher(text).find();
        if (start.length() < KEPT_CHARS) {
            start = text.substring(0, Math.min(text.length(), KEPT_CHARS));
        }
        end = text.substring(Math.max(0, text.length() - KEPT_CHARS));
    }

    boolean isFound() {
        return hasTag || BASE64.matcher(start).lookingAt();
    }
}
