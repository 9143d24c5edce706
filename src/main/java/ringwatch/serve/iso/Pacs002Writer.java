package ringwatch.serve.iso;

import com.ctc.wstx.stax.WstxOutputFactory;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Pattern;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Times;
import ringwatch.base.model.Fingerprint;

/** Writes the status report on a pacs.008. It is valid whatever came: a reference that breaks the schema is left out. */
public final class Pacs002Writer {
    private static final XMLOutputFactory FACTORY = new WstxOutputFactory();
    private static final Pattern UETR =
            Pattern.compile("[a-f0-9]{8}-[a-f0-9]{4}-4[a-f0-9]{3}-[89ab][a-f0-9]{3}-[a-f0-9]{12}");
    private static final Pattern OWN_ID = Pattern.compile("RW-[a-f0-9]{32}");
    private static final int USUAL_VERSION = 8;
    private static final int MAX_REFERENCE_CHARS = 35;
    private static final int MAX_DETAILS_CHARS = 105;

    /**
     * The report's own header, and what it answers.
     *
     * @param version that of the pacs.008
     * @param mismatches of its header. A report on several messages has no place for them
     */
    public record Report(
            String id, long createdMicros, int version, List<Item> items, List<Totals.Mismatch> mismatches) {
        public Report(String id, long createdMicros, int version, List<Item> items) {
            this(id, createdMicros, version, items, List.of());
        }

        /**
         * For a transfer of which only the id is known, and perhaps its origin. The id is its UETR if it can be one, and else its {@code TxId}.
         */
        public static Report onSaved(
                String id, long createdMicros, String transferId, Fingerprint.@Nullable Origin origin) {
            var part = UETR.matcher(References.uetr(transferId)).matches() ? Part.UETR : Part.TRANSACTION_ID;
            var texts = new ArrayList<>(List.of(part.name(), transferId));
            if (origin != null && origin.endToEndId() != null) {
                texts.addAll(List.of(Part.END_TO_END_ID.name(), origin.endToEndId()));
            }
            var message = new Message("pacs.008", origin == null ? null : origin.messageId());
            return new Report(
                    id,
                    createdMicros,
                    USUAL_VERSION,
                    List.of(new Transaction(message, new Parts(), Parts.ofTexts(texts), 1)));
        }

        /** The version that is usually paired with the message's. The report is plain ISO 20022, in no scheme's profile. */
        String ownVersion() {
            // SEPA's can answer only one message.
            return version <= 2 && isOfOneMessage() ? "03" : version < 10 ? "10" : "12";
        }

        boolean hasUetr() {
            return version > 2;
        }

        boolean isOfOneMessage() {
            return items.stream().map(Item::message).allMatch(items.getFirst().message()::equals);
        }
    }

    private final XMLStreamWriter xml;
    private final Report report;

    private Pacs002Writer(XMLStreamWriter xml, Report report) {
        this.xml = xml;
        this.report = report;
    }

    /** For a report. Its form shows that a node wrote it. */
    public static String newId() {
        return "RW-" + UUID.randomUUID().toString().replace("-", "");
    }

    static boolean isOwnId(String messageId) {
        return OWN_ID.matcher(messageId).matches();
    }

    /** Takes one status for each of the report's transactions. */
    public static void write(Report report, List<Status> statuses, OutputStream out) {
        try {
            new Pacs002Writer(FACTORY.createXMLStreamWriter(out, "UTF-8"), report).document(statuses);
        } catch (XMLStreamException e) {
            throw new IllegalStateException("Could not write a pacs.002", e);
        }
    }

    private void document(List<Status> statuses) throws XMLStreamException {
        xml.writeStartDocument("UTF-8", "1.0");
        xml.writeStartElement("Document");
        xml.writeDefaultNamespace("urn:iso:std:iso:20022:tech:xsd:pacs.002.001." + report.ownVersion());
        xml.writeStartElement("FIToFIPmtStsRpt");
        xml.writeStartElement("GrpHdr");
        element("MsgId", report.id());
        element("CreDtTm", Times.format(report.createdMicros()));
        xml.writeEndElement();
        boolean isOfOneMessage = report.isOfOneMessage();
        if (isOfOneMessage) {
            original("OrgnlGrpInfAndSts", report.items().getFirst().message());
            for (var mismatch : report.mismatches()) {
                reason("Cd", mismatch.isOfCount() ? "AM18" : "AM10", mismatch.text());
            }
            xml.writeEndElement();
        }
        for (int i = 0; i < statuses.size(); i++) {
            var item = report.items().get(i);
            xml.writeStartElement("TxInfAndSts");
            if (!isOfOneMessage) {
                original("OrgnlGrpInf", item.message());
                xml.writeEndElement();
            }
            if (item instanceof Transaction transaction) {
                references(transaction.parts());
            }
            status(statuses.get(i));
            xml.writeEndElement();
        }
        xml.writeEndDocument();
        xml.close();
    }

    /** Leaves the element open. */
    private void original(String name, Message message) throws XMLStreamException {
        xml.writeStartElement(name);
        element("OrgnlMsgId", Objects.requireNonNullElse(reference(message.id()), "NOTPROVIDED"));
        element("OrgnlMsgNmId", Objects.requireNonNullElse(reference(message.type()), "NOTPROVIDED"));
    }

    private void references(Parts parts) throws XMLStreamException {
        element("OrgnlInstrId", reference(parts.first(Part.INSTRUCTION_ID)));
        element("OrgnlEndToEndId", reference(parts.first(Part.END_TO_END_ID)));
        element("OrgnlTxId", reference(parts.first(Part.TRANSACTION_ID)));
        var uetr = References.uetr(Objects.requireNonNullElse(parts.first(Part.UETR), ""));
        if (report.hasUetr() && UETR.matcher(uetr).matches()) {
            element("OrgnlUETR", uetr);
        }
    }

    private void status(Status status) throws XMLStreamException {
        element("TxSts", status.code().name());
        reason("Prtry", status.reason(), status.details());
    }

    private void reason(String kind, String code, String details) throws XMLStreamException {
        xml.writeStartElement("StsRsnInf");
        xml.writeStartElement("Rsn");
        element(kind, code);
        xml.writeEndElement();
        details(details);
        xml.writeEndElement();
    }

    private void details(String text) throws XMLStreamException {
        for (int start = 0, end; start < text.length(); start = end) {
            end = Math.min(start + MAX_DETAILS_CHARS, text.length());
            if (end < text.length() && Character.isLowSurrogate(text.charAt(end))) {
                end--;
            }
            element("AddtlInf", text.substring(start, end));
        }
    }

    private void element(String name, @Nullable String text) throws XMLStreamException {
        if (text != null) {
            xml.writeStartElement(name);
            xml.writeCharacters(text);
            xml.writeEndElement();
        }
    }

    static @Nullable String reference(@Nullable String text) {
        boolean fits = text != null
                && text.length() <= MAX_REFERENCE_CHARS
                && BadInput.shown(text).equals(text);
        return fits ? text : null;
    }
}
