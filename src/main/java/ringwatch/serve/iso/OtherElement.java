package ringwatch.serve.iso;

import java.util.Optional;
import java.util.Set;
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

    /** Reads an envelope's child, from its start tag to its end tag. */
    interface Content {
        void read(String parent) throws XMLStreamException;
    }

    private OtherElement() {}

    /**
     * Reads from a start tag to its end tag, and gives the message if it is one. What a message quotes is not read.
     *
     * @param found rises whenever the content holds a message of any kind
     */
    static Optional<Message> read(XmlEvents xml, String parent, Content content, LongSupplier found)
            throws XMLStreamException {
        var name = xml.getLocalName();
        var type = TYPE.matcher(namespace(xml));
        boolean isTyped = parent.equals("Document") && !name.equals("AppHdr") && type.find();
        boolean isOther = MESSAGES.contains(name) || (isTyped && !type.group().startsWith("pacs.008"));
        boolean hasTransactions = false;
        boolean mayHideOne = !MessageAsText.OF_TOKENS.matcher(namespace(xml)).find();
        boolean isEncrypted = false;
        long before = found.getAsLong();
        Parts header = null;
        var text = new MessageAsText();
        while (xml.nextChild(text)) {
            var child = xml.getLocalName();
            if (HEADERS.contains(child)) {
                header = Parts.read(xml);
            } else if (isOther || TRANSACTIONS.contains(child)) {
                hasTransactions = true;
                xml.skipElement();
            } else {
                isEncrypted |= mayHideOne && child.equals(MessageAsText.ENCRYPTED);
                content.read(name);
            }
        }
        var id = header == null ? null : header.first(Part.MESSAGE_ID);
        return isOther
                        || hasTransactions
                        || isEncrypted
                        || text.isFound()
                        || (header != null && found.getAsLong() == before)
                ? Optional.of(new Message(isTyped ? type.group() : name, id))
                : Optional.empty();
    }

    /** Cut short, since it may be declared once and then be searched for each element. */
    static String namespace(XmlEvents xml) {
        var uri = String.valueOf(xml.getNamespaceURI());
        return uri.substring(0, Math.min(uri.length(), XmlEvents.MAX_VALUE_CHARS));
    }
}
