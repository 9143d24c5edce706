package ringwatch.serve.iso;

import com.ctc.wstx.exc.WstxLazyException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import javax.xml.stream.XMLStreamConstants;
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

    private final XmlEvents xml;
    private final Consumer<FollowUp> each;
    private int messages;
    private int unread;

    private FollowUpReader(XmlEvents xml, Consumer<FollowUp> each) {
        this.xml = xml;
        this.each = each;
    }

    /**
     * Hands over the transactions in order. A message or a group that lists none counts as one, and so does any other message. A later part of the document
     * may still turn out bad, so act on them only after this returns.
     *
     * @throws BadInput if the document is not well formed, or holds no such message
     */
    public static void read(InputStream document, Consumer<FollowUp> each) {
        try {
            new FollowUpReader(new XmlEvents(Pacs008Reader.FACTORY.createXMLStreamReader(document)), each)
                    .readDocument();
        } catch (XMLStreamException | WstxLazyException e) {
            throw new BadInput("XML: " + String.valueOf(e.getMessage()).replace('\n', ' '));
        }
    }

    private void readDocument() throws XMLStreamException {
        while (xml.hasNext()) {
            int event = xml.next();
            if (event == XMLStreamConstants.DTD) {
                throw new BadInput("XML: got a DOCTYPE, expected none");
            } else if (event == XMLStreamConstants.START_ELEMENT) {
                readElement("");
            }
        }
        if (messages == 0) {
            throw BadInput.missing("XML", A_MESSAGE);
        }
    }

    /** What another message quotes is not read. */
    private void readElement(String parent) throws XMLStreamException {
        var name = xml.getLocalName();
        var kind = MESSAGES.get(name);
        if (kind != null) {
            messages++;
            readMessage(kind, name);
        } else if (OtherElement.read(xml, parent, this::readElement, () -> (long) messages + unread)
                .isPresent()) {
            unread++;
            each.accept(new FollowUp(FollowUp.Kind.UNREAD, name, Elements.NONE, List.of(), Elements.NONE, 1));
        }
    }

    /** A recall has its groups and transactions one level further down. */
    private void readMessage(FollowUp.Kind kind, String name) throws XMLStreamException {
        var header = Elements.NONE;
        var groups = new ArrayList<Elements>();
        var answered = new HashSet<Elements>();
        int number = 0;
        while (xml.nextChild()) {
            switch (xml.getLocalName()) {
                case "GrpHdr" -> header = Elements.read(xml, FollowUp.PATHS);
                case "OrgnlGrpInf", "OrgnlGrpInfAndSts", "OrgnlGrpInfAndCxl" -> {
                    if (number > 0 || groups.size() == MAX_GROUPS) {
                        throw new BadInput(
                                xml.getLocalName() + ": expected at most " + MAX_GROUPS + ", before the transactions");
                    }
                    groups.add(Elements.read(xml, FollowUp.PATHS));
                }
                case "TxInf", "TxInfAndSts" -> {
                    var listed = new FollowUp(kind, name, header, groups, Elements.read(xml, FollowUp.PATHS), ++number);
                    answered.addAll(listed.groupsAnswered());
                    each.accept(listed);
                }
                case "Undrlyg" -> {
                    readMessage(kind, name);
                    number++;
                }
                default -> xml.skipElement();
            }
        }
        for (var group : groups) {
            boolean saysNothing = kind == FollowUp.Kind.STATUS
                    && number > 0
                    && group.all("GrpSts").isEmpty();
            if (!answered.contains(group) && !saysNothing) {
                each.accept(new FollowUp(kind, name, header, List.of(group), Elements.NONE, 1));
            }
        }
        if (number == 0 && groups.isEmpty()) {
            each.accept(new FollowUp(kind, name, header, groups, Elements.NONE, 1));
        }
    }
}
