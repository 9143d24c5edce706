package ringwatch.serve.iso;

import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.xml.stream.XMLStreamException;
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
    private static final int MAX_UNREAD = 10_000;

    /**
     * What is known of a document once it is read.
     *
     * @param version the highest that a message's namespace names, such as 8 for pacs.008.001.08, which is also the default
     */
    public record Summary(int version, List<Totals.Mismatch> mismatches) {}

    private final Supplier<Twins> newTwins;
    private final Consumer<Item> each;
    private final List<UnreadMessage> unread = new ArrayList<>();
    private final List<Totals.Mismatch> mismatches = new ArrayList<>();

    private int version;
    private long transactions;

    private Pacs008Reader(Supplier<Twins> newTwins, Consumer<Item> each) {
        this.newTwins = newTwins;
        this.each = each;
    }

    /**
     * Hands over the transactions in order, and then the messages that are not read. A later part of the document may still
     * turn out bad, so act on them only after this returns.
     *
     * @param parser says which transactions are equal, however they are spelled
     * @throws BadInput if the document is not well formed, or holds no pacs.008 with a transaction
     */
    public static Summary read(InputStream document, EventParser parser, Consumer<Item> each) {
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
    public static Summary read(InputStream document, EventParser parser, IntPredicate mayRecur, Consumer<Item> each) {
        return new Pacs008Reader(() -> new Twins(parser, mayRecur), each).readAll(document);
    }

    private Summary readAll(InputStream documents) {
        XmlEvents.readEach(documents, xml -> readElement(xml, OtherElement.Parent.NONE));
        if (transactions == 0) {
            throw unread.isEmpty()
                    ? BadInput.missing("CdtTrfTxInf", A_MESSAGE)
                    : unread.getFirst().refusal();
        }
        unread.forEach(each);
        return new Summary(version, mismatches);
    }

    /** From a start tag to its end tag. A pacs.008 that another message quotes is no payment. */
    private void readElement(XmlEvents xml, OtherElement.Parent parent) throws XMLStreamException {
        var name = xml.getLocalName();
        int line = xml.getLocation().getLineNumber();
        if (name.equals(MESSAGE)) {
            readMessage(xml, line);
            return;
        }
        OtherElement.read(xml, parent, self -> readElement(xml, self), () -> transactions + unread.size())
                .ifPresent(message -> noteUnread(new UnreadMessage(message, name, line)));
    }

    private void readMessage(XmlEvents xml, int line) throws XMLStreamException {
        var named = VERSION.matcher(OtherElement.namespace(xml));
        var ownVersion = named.find() ? named.group(1) : USUAL_VERSION;
        version = Math.max(version, Integer.parseInt(ownVersion));
        var message = new Message("pacs.008.001." + ownVersion, null);
        var stated = new Parts();
        var header = stated;
        var totals = new Totals(line);
        var twins = newTwins.get();
        int number = 0;
        while (xml.nextChild()) {
            switch (xml.getLocalName()) {
                case "GrpHdr" -> {
                    if (number > 0) {
                        throw new BadInput("GrpHdr: came after a transaction, expected it first");
                    }
                    stated = Parts.read(xml);
                    header = stated.without(Part.COUNT, Part.CONTROL_SUM, Part.TOTAL);
                    message = new Message(message.type(), header.first(Part.MESSAGE_ID));
                }
                case "CdtTrfTxInf" -> {
                    var parts = Parts.read(xml);
                    totals.add(parts.first(Part.AMOUNT));
                    each.accept(twins.toldApart(new Transaction(message, header, parts, ++number)));
                }
                case "SplmtryData" -> xml.skipElement();
                default -> readElement(xml, new OtherElement.Parent(MESSAGE));
            }
        }
        transactions += number;
        if (number == 0) {
            noteUnread(new UnreadMessage(message, MESSAGE, line));
        } else {
            totals.ofCount("NbOfTxs", stated.first(Part.COUNT)).ifPresent(mismatches::add);
            totals.ofSum("CtrlSum", stated.first(Part.CONTROL_SUM)).ifPresent(mismatches::add);
            totals.ofSum("TtlIntrBkSttlmAmt", stated.first(Part.TOTAL)).ifPresent(mismatches::add);
        }
    }

    private void noteUnread(UnreadMessage message) {
        if (unread.size() == MAX_UNREAD) {
            throw new BadInput("XML: got over " + MAX_UNREAD + " other messages, expected " + A_MESSAGE);
        }
        unread.add(message);
    }
}
