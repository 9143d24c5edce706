package ringwatch.serve.iso;

import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import javax.xml.stream.XMLStreamException;
import ringwatch.base.input.BadInput;

/** Reads each pacs.002, pacs.004 and camt.056 of a document, of any version, in any envelope and under any prefix. */
public final class FollowUpReader {
    static final String A_MESSAGE = "a pacs.002, a pacs.004 or a camt.056";

    private static final Map<String, FollowUp.Kind> MESSAGES = Map.of(
            "FIToFIPmtStsRpt", FollowUp.Kind.STATUS,
            "FIToFIPmtStsRptS2", FollowUp.Kind.STATUS,
            "PmtRtr", FollowUp.Kind.RETURN,
            "FIToFIPmtCxlReq", FollowUp.Kind.RECALL);

    /** Each transaction looks through them. */
    private static final int MAX_GROUPS = 100;

    private final Consumer<FollowUp> each;
    private final List<Totals.Mismatch> mismatches = new ArrayList<>();
    private int messages;
    private int unread;

    private FollowUpReader(Consumer<FollowUp> each) {
        this.each = each;
    }

    /**
     * Hands over the transactions in order. A message that lists none, or a group that says more than they do, counts as one, and so does any other message. A later part of the document
     * may still turn out bad, so act on them only after this returns.
     *
     * @throws BadInput if the document is not well formed, or holds no such message
     */
    public static List<Totals.Mismatch> read(InputStream document, Consumer<FollowUp> each) {
        var reader = new FollowUpReader(each);
        XmlEvents.readEach(document, xml -> reader.readElement(xml, OtherElement.Parent.NONE));
        if (reader.messages == 0) {
            throw BadInput.missing("XML", A_MESSAGE);
        }
        return reader.mismatches;
    }

    /** What another message quotes is not read. */
    private void readElement(XmlEvents xml, OtherElement.Parent parent) throws XMLStreamException {
        var name = xml.getLocalName();
        var kind = MESSAGES.get(name);
        if (kind != null) {
            messages++;
            var totals = new Totals(xml.getLocation().getLineNumber());
            compare(readMessage(xml, kind, name, totals), totals);
        } else if (OtherElement.read(xml, parent, self -> readElement(xml, self), () -> (long) messages + unread)
                .isPresent()) {
            unread++;
            each.accept(new FollowUp(FollowUp.Kind.UNREAD, name, Elements.NONE, List.of(), Elements.NONE, 1, messages));
        }
    }

    private void compare(Elements header, Totals totals) {
        totals.ofCount("NbOfTxs", header.first("NbOfTxs")).ifPresent(mismatches::add);
        for (var sum : List.of("CtrlSum", "TtlRtrdIntrBkSttlmAmt")) {
            totals.ofSum(sum, header.first(sum)).ifPresent(mismatches::add);
        }
    }

    /** Gives its header. A recall has its groups and transactions one level further down. */
    private Elements readMessage(XmlEvents xml, FollowUp.Kind kind, String name, Totals totals)
            throws XMLStreamException {
        var header = Elements.NONE;
        var groups = new ArrayList<Elements>();
        var transactions = new ArrayList<FollowUp>();
        int number = 0;
        while (xml.nextChild()) {
            switch (xml.getLocalName()) {
                case "GrpHdr", "CtrlData" -> header = Elements.read(xml, FollowUp.PATHS);
                case "OrgnlGrpInf", "OrgnlGrpInfAndSts", "OrgnlGrpInfAndCxl" -> {
                    if (number > 0 || groups.size() == MAX_GROUPS) {
                        throw new BadInput(
                                xml.getLocalName() + ": expected at most " + MAX_GROUPS + ", before the transactions");
                    }
                    groups.add(Elements.read(xml, FollowUp.PATHS));
                }
                case "TxInf", "TxInfAndSts" -> {
                    var own = Elements.read(xml, FollowUp.PATHS);
                    totals.add(own.first(kind == FollowUp.Kind.RETURN ? "RtrdIntrBkSttlmAmt" : "OrgnlIntrBkSttlmAmt"));
                    var listed = new FollowUp(kind, name, header, groups, own, ++number, messages);
                    transactions.add(listed);
                    each.accept(listed);
                }
                case "Undrlyg" -> {
                    readMessage(xml, kind, name, totals);
                    number++;
                }
                default -> xml.skipElement();
            }
        }
        for (var group : groups) {
            FollowUp.ofGroup(kind, name, header, group, transactions).ifPresent(each);
        }
        if (number == 0 && groups.isEmpty()) {
            each.accept(new FollowUp(kind, name, header, groups, Elements.NONE, 1, messages));
        }
        return header;
    }
}
