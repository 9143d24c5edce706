package ringwatch.serve.iso;

import static javax.xml.stream.XMLStreamConstants.DTD;
import static javax.xml.stream.XMLStreamConstants.END_ELEMENT;
import static javax.xml.stream.XMLStreamConstants.START_ELEMENT;

import com.ctc.wstx.api.WstxInputProperties;
import com.ctc.wstx.exc.WstxLazyException;
import com.ctc.wstx.stax.WstxInputFactory;
import java.io.InputStream;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import org.codehaus.stax2.XMLInputFactory2;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;

/** Reads one pacs.008 of any version, in any envelope and under any prefix, without holding more than a transaction and its {@link Twins}. */
public final class Pacs008Reader {
    private static final String MESSAGE = "FIToFICstmrCdtTrf";
    private static final Pattern VERSION = Pattern.compile("pacs\\.008\\.001\\.(\\d\\d)");
    private static final int USUAL_VERSION = 8;
    private static final int MAX_DEPTH = 64;
    private static final XMLInputFactory FACTORY = factory();

    private final XmlEvents xml;
    private final Twins twins;
    private final Consumer<Transaction> each;

    private int version;
    private int transactions;

    private Pacs008Reader(XmlEvents xml, Twins twins, Consumer<Transaction> each) {
        this.xml = xml;
        this.twins = twins;
        this.each = each;
    }

    /**
     * Hands over the transactions in order. A later part of the document may still turn out bad, so act on them only
     * after this returns.
     *
     * @param parser says which transactions are equal, however they are spelled
     * @return the version that the message's namespace names, such as 8 for pacs.008.001.08, which is also the default
     * @throws BadInput if the document is not well formed, or does not hold exactly one message with a transaction
     */
    public static int read(InputStream document, EventParser parser, Consumer<Transaction> each) {
        return read(document, parser, _ -> true, each);
    }

    /**
     * A first reading for a document of any size, which takes a few bytes for each transaction.
     *
     * @return what the second reading has to remember
     * @throws BadInput as a reading does
     */
    public static IntPredicate survey(InputStream document, EventParser parser) {
        var seen = IntStream.builder();
        IntPredicate note = hash -> {
            seen.accept(hash);
            return false;
        };
        read(document, parser, note, _ -> {});
        int[] all = seen.build().toArray();
        Arrays.sort(all);
        int[] recurring = IntStream.range(1, all.length)
                .filter(i -> all[i] == all[i - 1])
                .map(i -> all[i])
                .toArray();
        return hash -> Arrays.binarySearch(recurring, hash) >= 0;
    }

    /** Gives the same transactions as the plain reading, if {@code mayRecur} is this document's {@link #survey}. */
    public static int read(
            InputStream document, EventParser parser, IntPredicate mayRecur, Consumer<Transaction> each) {
        try {
            return new Pacs008Reader(
                            new XmlEvents(FACTORY.createXMLStreamReader(document)), new Twins(parser, mayRecur), each)
                    .readEnvelope();
        } catch (XMLStreamException | WstxLazyException e) {
            throw new BadInput("XML: " + String.valueOf(e.getMessage()).replace('\n', ' '));
        }
    }

    private int readEnvelope() throws XMLStreamException {
        while (xml.hasNext()) {
            int event = xml.next();
            if (event == DTD) {
                throw new BadInput("XML: got a DOCTYPE, expected none");
            } else if (event == START_ELEMENT && xml.getLocalName().equals(MESSAGE)) {
                readMessage();
            }
        }
        if (transactions == 0) {
            throw BadInput.missing("CdtTrfTxInf", "a pacs.008: " + MESSAGE + " with one transaction or more");
        }
        return version;
    }

    private void readMessage() throws XMLStreamException {
        if (transactions > 0) {
            throw new BadInput(MESSAGE + ": came twice, expected one message at a time");
        }
        var named = VERSION.matcher(String.valueOf(xml.getNamespaceURI()));
        version = named.find() ? Integer.parseInt(named.group(1)) : USUAL_VERSION;
        var header = new Parts();
        for (int event = xml.next(); event != END_ELEMENT; event = xml.next()) {
            if (event != START_ELEMENT) {
                continue;
            }
            switch (xml.getLocalName()) {
                case "GrpHdr" -> header = readHeader();
                case "CdtTrfTxInf" ->
                    each.accept(twins.toldApart(new Transaction(header, Parts.read(xml), ++transactions)));
                default -> xml.skipElement();
            }
        }
    }

    private Parts readHeader() throws XMLStreamException {
        if (transactions > 0) {
            throw new BadInput("GrpHdr: came after a transaction, expected it first");
        }
        return Parts.read(xml);
    }

    private static XMLInputFactory factory() {
        var factory = new WstxInputFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
        factory.setProperty(WstxInputProperties.P_MAX_ELEMENT_DEPTH, MAX_DEPTH);
        factory.setProperty(XMLInputFactory2.P_INTERN_NS_URIS, false);
        return factory;
    }
}
