package ringwatch.serve.iso;

import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamException;

/** Tells whether an element that a reader does not want is another message, or only an envelope. */
final class OtherElement {
    private static final Pattern TYPE = Pattern.compile("(?!head|nvlp)[a-z]{4}\\.\\d{3}\\.\\d{3}\\.\\d\\d");

    /** The messages that clearing files usually hold. They are known by name, whatever they contain. */
    private static final Set<String> MESSAGES = Set.of(
            Pacs008Reader.MESSAGE,
            "PmtRtr",
            "FICdtTrf",
            "FinInstnCdtTrf",
            "FIDrctDbt",
            "FIToFICstmrDrctDbt",
            "FIToFIPmtRvsl",
            "FIToFIPmtStsRpt",
            "FIToFIPmtStsReq",
            "FIToFIPmtCxlReq",
            "RsltnOfInvstgtn",
            "CstmrCdtTrfInitn");

    /** Any other element with such a child is a message, unless it is the envelope of one. */
    private static final Set<String> HEADERS = Set.of("GrpHdr", "Assgnmt");

    private static final Set<String> TRANSACTIONS =
            Set.of("CdtTrfTxInf", "DrctDbtTxInf", "TxInf", "TxInfAndSts", "PmtInf", "Undrlyg");

    /** The headers and signatures of an envelope, whose tokens, certificates and signature values may have any length. */
    private static final Pattern CREDENTIALS =
            Pattern.compile(".*(Hdr|Header)|Sgntr|SignedInfo|SignatureValue|KeyInfo|QualifyingProperties");

    /** Its own text may have any length. Its children may hold what it signs. */
    private static final String SIGNATURE = "Signature";

    /** Where an element stands. */
    record Parent(String name, boolean isInCredentials) {
        static final Parent NONE = new Parent("", false);
    }

    /** Reads an envelope's child, from its start tag to its end tag. */
    interface Content {
        void read(Parent parent) throws XMLStreamException;
    }

    private OtherElement() {}

    /**
     * Reads from a start tag to its end tag, and gives the message if it is one. What a message quotes is not read.
     * An element with more text than any value has counts as one too: in whatever code, that text may be a message.
     *
     * @param found rises whenever the content holds a message of any kind
     */
    static Optional<Message> read(XmlEvents xml, Parent parent, Content content, LongSupplier found)
            throws XMLStreamException {
        var name = xml.getLocalName();
        var type = TYPE.matcher(namespace(xml));
        boolean isTyped = parent.name.equals("Document") && !name.equals("AppHdr") && type.find();
        boolean isOther = MESSAGES.contains(name) || (isTyped && !type.group().startsWith("pacs.008"));
        boolean hasTransactions = false;
        var self = new Parent(
                name, parent.isInCredentials || CREDENTIALS.matcher(name).matches());
        long before = found.getAsLong();
        Parts header = null;
        var text = new LongAdder();
        for (int i = 0; i < xml.getAttributeCount(); i++) {
            text.add(xml.getAttributeLocalName(i).equals("schemaLocation") ? 0 : length(xml.getAttributeValue(i)));
        }
        while (xml.nextChild(piece -> text.add(length(piece)))) {
            var child = xml.getLocalName();
            if (HEADERS.contains(child)) {
                header = Parts.read(xml);
            } else if (isOther || TRANSACTIONS.contains(child)) {
                hasTransactions = true;
                xml.skipElement();
            } else {
                content.read(self);
            }
        }
        var id = header == null ? null : header.first(Part.MESSAGE_ID);
        return isOther
                        || hasTransactions
                        || (text.sum() > XmlEvents.MAX_VALUE_CHARS && !self.isInCredentials && !name.equals(SIGNATURE))
                        || (header != null && found.getAsLong() == before)
                ? Optional.of(new Message(isTyped ? type.group() : name, id))
                : Optional.empty();
    }

    private static long length(String text) {
        return text.chars().filter(c -> c > ' ').count();
    }

    /** Cut short, since it may be declared once and then be searched for each element. */
    static String namespace(XmlEvents xml) {
        var uri = String.valueOf(xml.getNamespaceURI());
        return uri.substring(0, Math.min(uri.length(), XmlEvents.MAX_VALUE_CHARS));
    }
}
