package ringwatch.serve.iso;

import static javax.xml.stream.XMLStreamConstants.CDATA;
import static javax.xml.stream.XMLStreamConstants.CHARACTERS;
import static javax.xml.stream.XMLStreamConstants.DTD;
import static javax.xml.stream.XMLStreamConstants.END_ELEMENT;
import static javax.xml.stream.XMLStreamConstants.PROCESSING_INSTRUCTION;
import static javax.xml.stream.XMLStreamConstants.START_DOCUMENT;
import static javax.xml.stream.XMLStreamConstants.START_ELEMENT;

import com.ctc.wstx.api.WstxInputProperties;
import com.ctc.wstx.exc.WstxLazyException;
import com.ctc.wstx.stax.WstxInputFactory;
import java.io.InputStream;
import java.util.HashSet;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import javax.xml.stream.util.StreamReaderDelegate;
import org.codehaus.stax2.XMLInputFactory2;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;

/** A document's events, at a cost that follows its length whatever it holds. */
final class XmlEvents extends StreamReaderDelegate {
    /** Longer than any valid value. A header's text is looked at again for each transaction. */
    static final int MAX_VALUE_CHARS = 256;

    /** The parser keeps a table of them. A pacs.008 with its envelope and signature has some hundreds. */
    private static final int MAX_NAMES = 2000;

    private static final int MAX_DEPTH = 64;
    private static final XMLInputFactory FACTORY = factory();

    /** Reads a document's root, from its start tag to its end tag. */
    interface Root {
        void read(XmlEvents xml) throws XMLStreamException;
    }

    private final Set<String> names = new HashSet<>();

    private XmlEvents(XMLStreamReader parser) {
        super(parser);
    }

    /** Takes one document or several end to end. Throws {@link BadInput} where one is not well formed. */
    static void readEach(InputStream documents, Root root) {
        try {
            var xml = new XmlEvents(FACTORY.createXMLStreamReader(new JoinedFiles(documents)));
            var encoding = xml.getEncoding();
            while (xml.hasNext()) {
                switch (xml.next()) {
                    case DTD -> throw new BadInput("XML: got a DOCTYPE, expected none");
                    case START_DOCUMENT -> xml.requireEncoding(encoding);
                    case START_ELEMENT -> root.read(xml);
                    default -> {}
                }
            }
        } catch (XMLStreamException | WstxLazyException e) {
            throw new BadInput("XML: " + String.valueOf(e.getMessage()).replace('\n', ' '));
        }
    }

    /** The parser reads all documents in the first one's, whatever they declare. */
    private void requireEncoding(String ofFirst) {
        var implied = family(ofFirst).equals("UTF16") ? ofFirst : "UTF-8";
        var declared = Objects.requireNonNullElse(getCharacterEncodingScheme(), implied);
        if (!family(declared).equals(family(ofFirst))) {
            throw new BadInput("XML: encoding", declared, ofFirst + ", as the first document has");
        }
    }

    private static String family(String encoding) {
        return encoding.toUpperCase(Locale.ROOT).replaceAll("[-_]|[LB]E$", "");
    }

    @Override
    public int next() throws XMLStreamException {
        int event = super.next();
        if (event == START_ELEMENT) {
            count(getLocalName());
            for (int i = 0; i < getAttributeCount(); i++) {
                count(getAttributeLocalName(i));
            }
            for (int i = 0; i < getNamespaceCount(); i++) {
                count(getNamespacePrefix(i));
            }
        } else if (event == PROCESSING_INSTRUCTION) {
            count(getPITarget());
        }
        return event;
    }

    /** Moves to the start tag of the next child, or else to its parent's end tag. */
    boolean nextChild() throws XMLStreamException {
        return nextChild(null);
    }

    /** Also hands over the text that it passes. */
    boolean nextChild(@Nullable Consumer<String> text) throws XMLStreamException {
        int event = next();
        while (event != START_ELEMENT && event != END_ELEMENT) {
            if (text != null && (event == CHARACTERS || event == CDATA)) {
                text.accept(getText());
            }
            event = next();
        }
        return event == START_ELEMENT;
    }

    /** From a start tag to its end tag, without holding any text. */
    void skipElement() throws XMLStreamException {
        for (int depth = 1; depth > 0; ) {
            int event = next();
            depth += event == START_ELEMENT ? 1 : event == END_ELEMENT ? -1 : 0;
        }
    }

    /** From a start tag to its end tag. Gives the text without its padding, or nothing if it is too long or holds an element. */
    Optional<String> readValue() throws XMLStreamException {
        var text = new StringBuilder();
        boolean isValue = true;
        for (int event = next(); event != END_ELEMENT; event = next()) {
            if (event == START_ELEMENT) {
                isValue = false;
                skipElement();
            } else if (isValue && (event == CHARACTERS || event == CDATA)) {
                var more = text.isEmpty() ? getText().stripLeading() : getText();
                int room = MAX_VALUE_CHARS - text.length();
                text.append(more, 0, Math.min(room, more.length()));
                isValue = more.length() <= room || more.substring(room).isBlank();
            }
        }
        return isValue ? Optional.of(text.toString().strip()) : Optional.empty();
    }

    private void count(@Nullable String name) {
        if (name != null && names.add(name) && names.size() > MAX_NAMES) {
            throw new BadInput("XML: got over " + MAX_NAMES + " different names of elements and attributes");
        }
    }

    private static XMLInputFactory factory() {
        var factory = new WstxInputFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
        factory.setProperty(WstxInputProperties.P_MAX_ELEMENT_DEPTH, MAX_DEPTH);
        factory.setProperty(WstxInputProperties.P_INPUT_PARSING_MODE, WstxInputProperties.PARSING_MODE_DOCUMENTS);
        factory.setProperty(XMLInputFactory2.P_INTERN_NS_URIS, false);
        return factory;
    }
}
