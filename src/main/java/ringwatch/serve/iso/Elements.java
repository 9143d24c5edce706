package ringwatch.serve.iso;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.NonValues;

/** The wanted values below one element, by their whole paths. Unlike {@link Parts}, any may come many times, as reasons and charges do. */
final class Elements {
    static final Elements NONE = new Elements();

    private static final int MAX_REPEATS = 32;

    /** A value, and its attribute {@code Ccy}. */
    record Value(String text, @Nullable String currency) {}

    private final Map<String, List<Value>> values = new HashMap<>();
    private final Set<String> faults = new HashSet<>();
    private final Map<String, Optional<String>> ids = new HashMap<>();

    /** Reads from the start tag that {@code xml} stands on to its end tag. */
    static Elements read(XmlEvents xml, List<String> paths) throws XMLStreamException {
        var elements = new Elements();
        elements.readBelow("", xml, paths);
        return elements;
    }

    List<Value> all(String path) {
        if (faults.contains(path)) {
            throw new BadInput(path + ": got an element, too long a text or too many of them, expected a value");
        }
        return readable(path);
    }

    /** For free text, whose faults refuse nothing. */
    List<Value> readable(String path) {
        return values.getOrDefault(path, List.of());
    }

    /** It refuses nothing. */
    @Nullable
    String first(String path) {
        return readable(path).stream().map(Value::text).findFirst().orElse(null);
    }

    Optional<Value> one(String path) {
        var all = all(path);
        if (all.size() > 1) {
            throw new BadInput(path + ": came twice, expected it once");
        }
        return all.stream().findFirst();
    }

    /** Nothing for a filler such as {@code NOTPROVIDED}. Each transaction asks for its groups', so the answer is kept. */
    Optional<String> id(String path) {
        return ids.computeIfAbsent(
                path,
                _ -> one(path)
                        .map(Value::text)
                        .filter(text -> !NonValues.isNone(text))
                        .map(References::unlessFiller));
    }

    private void readBelow(String parent, XmlEvents xml, List<String> paths) throws XMLStreamException {
        while (xml.nextChild()) {
            var path = parent + xml.getLocalName();
            if (paths.contains(path)) {
                var currency = xml.getAttributeValue(null, "Ccy");
                var text = xml.readValue();
                var known = values.computeIfAbsent(path, _ -> new ArrayList<>());
                if (text.isEmpty() || known.size() == MAX_REPEATS) {
                    faults.add(path);
                } else if (!text.get().isEmpty()) {
                    known.add(new Value(text.get(), currency));
                }
            } else if (paths.stream()
                    .anyMatch(wanted -> wanted.startsWith(path) && wanted.startsWith("/", path.length()))) {
                readBelow(path + "/", xml, paths);
            } else {
                xml.skipElement();
            }
        }
    }
}
