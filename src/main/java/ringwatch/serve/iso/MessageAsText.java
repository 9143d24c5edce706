package ringwatch.serve.iso;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Base64;
import java.util.HexFormat;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/** Watches an envelope's text, which comes in pieces, for a message that is in CDATA, escaped or in Base64. */
final class MessageAsText implements Consumer<String> {
    /** XML Encryption's element. It may hide a message, unless it is part of a token. */
    static final String ENCRYPTED = "EncryptedData";

    /** The namespaces of SAML and WS-Security. */
    static final Pattern OF_TOKENS = Pattern.compile("oasis:names:tc:SAML|oasis-open\\.org/wss/");

    private static final int MAX_TAG_CHARS = 128;

    /** A security token with its certificates is shorter. */
    private static final int MAX_DECODED_CHARS = 1 << 16;

    /** So that the work follows the document's length. A message's first tags come well before. */
    private static final int MAX_GROWTH = 8;

    private static final int MIN_DEFLATED_BYTES = 100;

    private static final Pattern TAG = Pattern.compile(
            "<(?:[\\w.-]{1,64}:)?(?:GrpHdr|Assgnmt|CdtTrfTxInf|TxInf|TxInfAndSts|OrgnlGrpInfAndSts)[\\s/>]");

    /** Some messages have neither a header nor a transaction. */
    private static final Pattern DOCUMENT = Pattern.compile("<(?:[\\w.-]{1,64}:)?Document[\\s>]");

    private static final Pattern BASE64 = Pattern.compile("[\\w+/-]{16}[\\w+/\\s-]*+");

    /** Ten bytes of a header of gzip or zip. One signature in 16 million starts with gzip's first three. */
    private static final Pattern PACKED = Pattern.compile("1f8b080[08].{8}0[024](?:0.|13|ff)|504b0304..0.{5}0[08]00");

    private final StringBuilder start = new StringBuilder();
    private String end = "";
    private boolean hasTag;

    @Override
    public void accept(String piece) {
        var text = end + piece;
        hasTag = hasTag || TAG.matcher(text).find();
        end = text.substring(Math.max(0, text.length() - MAX_TAG_CHARS));
        var more = start.isEmpty() ? piece.stripLeading() : piece;
        start.append(more, 0, Math.min(more.length(), MAX_DECODED_CHARS - start.length()));
    }

    boolean isFound() {
        var encoded = BASE64.matcher(start);
        return hasTag || (encoded.lookingAt() && encodesOne(encoded.group(), encoded.end() == MAX_DECODED_CHARS));
    }

    /** XML that {@code isCut} may have its message further on. Other XML, such as a token, must show one. */
    private static boolean encodesOne(String base64, boolean isCut) {
        var digits = base64.replaceAll("\\s+", "").replace('-', '+').replace('_', '/');
        var bytes = Base64.getDecoder().decode(digits.substring(0, digits.length() / 4 * 4));
        var text = asText(bytes, bytes.length);
        return PACKED.matcher(HexFormat.of().formatHex(bytes, 0, 10)).matches()
                || showsOne(text)
                || (bytes.length >= MIN_DEFLATED_BYTES && (inflatesToOne(bytes, false) || inflatesToOne(bytes, true)))
                || (isCut && text.contains("<?xml"))
                || BASE64.matcher(text).results().anyMatch(inner -> encodesOne(inner.group(), isCut));
    }

    private static boolean inflatesToOne(byte[] bytes, boolean isRaw) {
        try (var inflater = new Inflater(isRaw)) {
            var plain = new byte[MAX_GROWTH * bytes.length];
            inflater.setInput(bytes);
            return showsOne(asText(plain, inflater.inflate(plain)));
        } catch (DataFormatException _) {
            return false;
        }
    }

    private static boolean showsOne(String text) {
        return TAG.matcher(text).find()
                || DOCUMENT.matcher(text).find()
                || (text.contains(ENCRYPTED) && !OF_TOKENS.matcher(text).find());
    }

    /** Good enough to find tags, also in UTF-16 or escaped. */
    private static String asText(byte[] bytes, int length) {
        return new String(bytes, 0, length, ISO_8859_1)
                .replace("\0", "")
                .replace("&lt;", "<")
                .replace("&gt;", ">");
    }
}
