package ringwatch.serve.iso;

import static javax.xml.stream.XMLStreamConstants.DTD;
import static javax.xml.stream.XMLStreamConstants.START_ELEMENT;

import com.ctc.wstx.api.WstxInputProperties;
import com.ctc.wstx.exc.WstxLazyException;
import com.ctc.wstx.stax.WstxInputFactory;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import org.codehaus.stax2.XMLInputFactory2;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;

/**
 * Reads each pacs.008 of a document, of any version, in any envelope and under any prefix, without holding more than a
 * transaction and its {@link Twins}.
 */
public final class Pacs008Reader {
    static final String MESSAGE = "FIToFICstmrCdtTrf";
    static final String A_MESSAGE = "a pacs.008: " + MESSAGE + " with one transaction or more";

    private static final Pattern VERSION = Pattern.compile("pacs\\.008\\.001\\.(\\d\\d)");

    private static final String USUAL_VERSION = "08";
    private static final int MAX_DEPTH = 64;
    private static final int MAX_UNREAD = 10_000;
    static final XMLInputFactory FACTORY = factory();

    private final XmlEvents xml;
    private final Supplier<Twins> newTwins;
    private final Consumer<Item> each;
    private final List<UnreadMessage> unread = new ArrayList<>();

    private int version;
    private long transactions;

    private Pacs008Reader(XmlEvents xml, Supplier<Twins> newTwins, Consumer<Item> each) {
        this.xml = xml;
        this.newTwins = newTwins;
        this.each = each;
    }

    /**
     * Hands over the transactions in order, and then the messages that are not read. A later part of the document may still
     * turn out bad, so act on them only after this returns.
     *
     * @param parser says which transactions are equal, however they are spelled
     * @return the highest version that a message's namespace names, such as 8 for pacs.008.001.08, which is also the default
     * @throws BadInput if the document is not well formed, or holds no pacs.008 with a transaction
     */
    public static int read(InputStream document, EventParser parser, Consumer<Item> each) {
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
    public static int read(InputStream document, EventParser parser, IntPredicate mayRecur, Consumer<Item> each) {
        try {
            return new Pacs008Reader(
                            new XmlEvents(FACTORY.createXMLStreamReader(document)),
                            () -> new Twins(parser, mayRecur),
                            each)
                    .readDocument();
        } catch (XMLStreamException | WstxLazyException e) {
            throw new BadInput("XML: " + String.valueOf(e.getMessage()).replace('\n', ' '));
        }
    }

    private int readDocument() throws XMLStreamException {
        while (xml.hasNext()) {
            int event = xml.next();
            if (event == DTD) {
                throw new BadInput("XML: got a DOCTYPE, expected none");
            } else if (event == START_ELEMENT) {
                readElement("");
            }
        }
        if (transactions == 0) {
            throw unread.isEmpty()
                    ? BadInput.missing("CdtTrfTxInf", A_MESSAGE)
                    : unread.getFirst().refusal();
        }
        unread.forEach(each);
        return version;
    }

    /** From a start tag to its end tag. A pacs.008 that another message quotes is no payment. */
    private void readElement(String parent) throws XMLStreamException {
        var name = xml.getLocalName();
        int line = xml.getLocation().getLineNumber();
        if (name.equals(MESSAGE)) {
            readMessage(line);
            return;
        }
        OtherElement.read(xml, parent, this::readElement, () -> transactions + unread.size())
                .ifPresent(message -> noteUnread(new UnreadMessage(message, name, line)));
    }

    private void readMessage(int line) throws XMLStreamException {
        var named = VERSION.matcher(OtherElement.namespace(xml));
        var ownVersion = named.find() ? named.group(1) : USUAL_VERSION;
        version = Math.max(version, Integer.parseInt(ownVersion));
        var message = new Message("pacs.008.001." + ownVersion, null);
        var header = new Parts();
        var twins = newTwins.get();
        int number = 0;
        while (xml.nextChild()) {
            switch (xml.getLocalName()) {
                case "GrpHdr" -> {
                    if (number > 0) {
                        throw new BadInput("GrpHdr: came after a transaction, expected it first");
                    }
                    header = Parts.read(xml);
                    message = new Message(message.type(), header.first(Part.MESSAGE_ID));
                }
                case "CdtTrfTxInf" ->
                    each.accept(twins.toldApart(new Transaction(message, header, Parts.read(xml), ++number)));
                case "SplmtryData" -> xml.skipElement();
                default -> readElement(MESSAGE);
            }
        }
        transactions += number;
        if (number == 0) {
            noteUnread(new UnreadMessage(message, MESSAGE, line));
        }
    }

    private void noteUnread(UnreadMessage message) {
        if (unread.size() == MAX_UNREAD) {
            throw new BadInput("XML: got over " + MAX_UNREAD + " other messages, expected " + A_MESSAGE);
        }
        unread.add(message);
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
