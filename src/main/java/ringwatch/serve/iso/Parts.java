package ringwatch.serve.iso;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.NonValues;

/** The text of each {@link Part} that one group header or one transaction holds. */
final class Parts {
    private static final String NO_VALUE =
            "got an element or over " + XmlEvents.MAX_VALUE_CHARS + " characters, expected a value";
    /** Where one of these is broken, another element must not stand in for it. */
    private static final Set<Part> JUDGED_BY_PARSER = EnumSet.of(
            Part.CREATED, Part.ACCEPTED, Part.NESTED_ACCEPTED, Part.PAYEE_BRANCH_COUNTRY, Part.PAYEE_AGENT_COUNTRY);

    private static final Step ROOT = new Step();

    static {
        for (var part : Part.values()) {
            part.paths().forEach(path -> ROOT.add(path, part));
        }
    }

    private final Map<Part, String> texts = new EnumMap<>(Part.class);
    private final Map<Part, String> faults = new EnumMap<>(Part.class);
    private final Map<Part, Optional<String>> references = new EnumMap<>(Part.class);

    /** Reads from the start tag that {@code xml} stands on to its end tag. */
    static Parts read(XmlEvents xml) throws XMLStreamException {
        var parts = new Parts();
        parts.readBelow(ROOT, xml);
        return parts;
    }

    /** Null if the element is absent, empty or a mark for none, such as {@code NOTPROVIDED}. Refuses one that is no value, or came twice. */
    @Nullable
    String get(Part part) {
        if (faults.containsKey(part)) {
            throw new BadInput(String.join(" or ", part.paths()) + ": " + faults.get(part));
        }
        var text = first(part);
        return text != null && JUDGED_BY_PARSER.contains(part) && NonValues.isBroken(text) ? text : firstValue(part);
    }

    /** As {@link #get}, but also null for a filler. Telling one is dear and is asked for often, so the answer is kept. */
    @Nullable
    String reference(Part part) {
        return references
                .computeIfAbsent(part, _ -> Optional.ofNullable(References.unlessFiller(get(part))))
                .orElse(null);
    }

    /** As {@link #get}, but it refuses nothing. */
    @Nullable
    String firstValue(Part part) {
        var text = first(part);
        return text == null || NonValues.isNone(text) ? null : text;
    }

    @Nullable
    String first(Part part) {
        return texts.get(part);
    }

    /** Each part's name and text in turn. A fault has its part's name with an exclamation mark. */
    List<String> asTexts() {
        var all = new ArrayList<String>();
        texts.forEach((part, text) -> all.addAll(List.of(part.name(), text)));
        faults.forEach((part, text) -> all.addAll(List.of(part.name() + "!", text)));
        return all;
    }

    static Parts ofTexts(List<String> all) {
        var parts = new Parts();
        for (int i = 0; i < all.size(); i += 2) {
            var text = all.get(i + 1);
            if (text.isBlank() || text.length() > XmlEvents.MAX_VALUE_CHARS) {
                throw new IllegalArgumentException("No element gives such a text");
            }
            (all.get(i).endsWith("!") ? parts.faults : parts.texts)
                    .put(Part.valueOf(all.get(i).replace("!", "")), text);
        }
        return parts;
    }

    Parts without(Part... parts) {
        var rest = new Parts();
        rest.texts.putAll(texts);
        rest.faults.putAll(faults);
        for (var part : parts) {
            rest.texts.remove(part);
            rest.faults.remove(part);
        }
        return rest;
    }

    private void readBelow(Step parent, XmlEvents xml) throws XMLStreamException {
        while (xml.nextChild()) {
            var step = parent.below.get(xml.getLocalName());
            if (step == null) {
                xml.skipElement();
            } else if (step.part == null) {
                readBelow(step, xml);
            } else {
                if (step.part == Part.AMOUNT) {
                    put(Part.CURRENCY, xml.getAttributeValue(null, "Ccy"));
                }
                var part = step.part;
                xml.readValue().ifPresentOrElse(text -> put(part, text), () -> faults.put(part, NO_VALUE));
            }
        }
    }

    private void put(Part part, @Nullable String text) {
        if (text != null && text.length() > XmlEvents.MAX_VALUE_CHARS) {
            faults.put(part, NO_VALUE);
        } else if (text != null && !text.isBlank() && texts.putIfAbsent(part, text.strip()) != null) {
            faults.put(part, "came twice, expected it once");
        }
    }

    /** One element in the tree of all paths. */
    private static final class Step {
        private final Map<String, Step> below = new HashMap<>();
        private @Nullable Part part;

        void add(String path, Part leaf) {
            var step = this;
            for (var name : path.split("/", -1)) {
                step = step.below.computeIfAbsent(name, _ -> new Step());
            }
            step.part = leaf;
        }
    }
}
