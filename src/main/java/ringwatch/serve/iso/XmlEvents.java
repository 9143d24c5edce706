package ringwatch.serve.iso;

import static javax.xml.stream.XMLStreamConstants.CDATA;
import static javax.xml.stream.XMLStreamConstants.CHARACTERS;
import static javax.xml.stream.XMLStreamConstants.END_ELEMENT;
import static javax.xml.stream.XMLStreamConstants.PROCESSING_INSTRUCTION;
import static javax.xml.stream.XMLStreamConstants.START_ELEMENT;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import javax.xml.stream.util.StreamReaderDelegate;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;

/** A document's events, at a cost that follows its length whatever it holds. */
final class XmlEvents extends StreamReaderDelegate {
    /** Longer than any valid value. A header's text is looked at again for each transaction. */
    static final int MAX_VALUE_CHARS = 256;

    /** The parser keeps a table of them. A pacs.008 with its envelope and signature has some hundreds. */
    private static final int MAX_NAMES = 2000;

    private final Set<String> names = new HashSet<>();

    XmlEvents(XMLStreamReader parser) {
        super(parser);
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
}
