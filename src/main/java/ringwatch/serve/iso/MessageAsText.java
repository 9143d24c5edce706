package ringwatch.serve.iso;

import java.util.Base64;
import java.util.HexFormat;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Watches an envelope's text, which comes in pieces, for a message that is in CDATA, escaped or in Base64. */
final class MessageAsText implements Consumer<String> {
    private static final int KEPT_CHARS = 128;

    private static final Pattern TAG = Pattern.compile(
            "<(?:[\\w.-]{1,64}:)?(?:GrpHdr|Assgnmt|CdtTrfTxInf|TxInf|TxInfAndSts|OrgnlGrpInfAndSts)[\\s/>]");

    /** {@code <?xml} and {@code <Document}. */
    private static final Pattern BASE64 = Pattern.compile("(?:77u/)?(?:PD94bW|PERvY3VtZW50)");

    private static final Pattern FIRST_BYTES = Pattern.compile("[A-Za-z0-9+/]{16}");

    /** Ten bytes of a header of gzip or zip. One signature in 16 million starts with gzip's first three. */
    private static final Pattern PACKED = Pattern.compile("1f8b080[08].{8}0[024](?:0.|13|ff)|504b0304..0.{5}0[08]00");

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
        return hasTag || BASE64.matcher(start).lookingAt() || isPacked();
    }

    private boolean isPacked() {
        var first = FIRST_BYTES.matcher(start);
        return first.lookingAt()
                && PACKED.matcher(HexFormat.of().formatHex(Base64.getDecoder().decode(first.group())))
                        .lookingAt();
    }
}
