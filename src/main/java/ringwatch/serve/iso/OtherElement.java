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

    /** The parts of a signature, which may have any length. */
    private static final Pattern SIGNED =
            Pattern.compile("Sgntr|SignedInfo|SignatureValue|KeyInfo|QualifyingProperties");

    private static final Pattern HEADER = Pattern.compile(".*(Hdr|Header)");

    /** So may these, in a header. */
    private static final Pattern CREDENTIAL = Pattern.compile("(?i).*(Token|Cert|Security|Auth|Sign).*");

    /** A list of ids or codes is no text that was cut up. */
    private static final int SHORTEST_PIECE = 40;

    /** Its own text may have any length. Its children may hold what it signs. */
    private static final String SIGNATURE = "Signature";

    /** Where an element stands. It gathers the text that its children pass over. */
    static final class Parent {
        /** Of a document's root. It gathers nothing. */
        static final Parent NONE = new Parent("");

        private final String name;
        private final boolean isInHeader;
        private final boolean isInCredentials;
        private long chars;
        private String pieceName = "";

        /** Of its latest children with one name, and the most that any such run has had. */
        private long charsInPieces;

        private long mostInPieces;

        Parent(String name) {
            this(name, false, false);
        }

        private Parent(String name, boolean isInHeader, boolean isInCredentials) {
            this.name = name;
            this.isInHeader = isInHeader;
            this.isInCredentials = isInCredentials;
        }

        private Parent child(String child) {
            return new Parent(
                    child,
                    isInHeader || HEADER.matcher(child).matches(),
                    isInCredentials
                            || SIGNED.matcher(child).matches()
                            || (isInHeader && CREDENTIAL.matcher(child).matches()));
        }

        private void onPassedOver(String child, long length) {
            if (name.isEmpty()) {
                return;
            }
            var kind = child.replaceAll("\\d", "");
            charsInPieces = (kind.equals(pieceName) ? charsInPieces : 0) + length;
            mostInPieces = Math.max(mostInPieces, kind.equals(pieceName) ? charsInPieces : 0);
            pieceName = length < SHORTEST_PIECE ? "" : kind;
            chars += length;
        }
    }

    /** Reads an envelope's child, from its start tag to its end tag. */
    interface Content {
        void read(Parent parent) throws XMLStreamException;
    }

    private OtherElement() {}

    /**
     * Reads from a start tag to its end tag, and gives the message if it is one. What a message quotes is not read.
     * An element with more text than any value has counts as one too: in whatever code, that text may be a message. So does
     * one whose children of one name have so much in a row.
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
        var self = parent.child(name);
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
                long earlier = found.getAsLong();
                content.read(self);
                self.pieceName = found.getAsLong() == earlier ? self.pieceName : "";
            }
        }
        var id = header == null ? null : header.first(Part.MESSAGE_ID);
        long ownChars = name.equals(SIGNATURE) ? 0 : text.sum();
        if (isOther
                || hasTransactions
                || (!self.isInCredentials && Math.max(ownChars, self.mostInPieces) > XmlEvents.MAX_VALUE_CHARS)
                || (header != null && found.getAsLong() == before)) {
            return Optional.of(new Message(isTyped ? type.group() : name, id));
        }
        // A signature or a header belongs to its message, however many follow one another.
        boolean isPiece = found.getAsLong() == before && !self.isInCredentials && self.isInHeader == parent.isInHeader;
        parent.onPassedOver(name, isPiece ? ownChars + self.chars : 0);
        return Optional.empty();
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
