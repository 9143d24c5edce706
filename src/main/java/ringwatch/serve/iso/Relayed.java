package ringwatch.serve.iso;

import java.util.Base64;
import java.util.List;
import java.util.Map;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Fields;
import ringwatch.base.wire.Codec;

/**
 * A transaction as {@code submit} passes it to a node, in a line of NDJSON, so that a file may have any size. It carries the
 * elements as they were written, and the node reads them just as it does those of a message.
 */
public final class Relayed {
    private static final String FIELD = "pacs008";

    private record Elements(List<String> header, List<String> parts, int number, Twins.Place place) {}

    private static final Codec<Elements> CODEC = Codec.of(Elements.class);

    private Relayed() {}

    /** The line's fields. Throws {@link BadInput} for an item with no id. */
    public static Map<String, String> fieldsOf(Item item) {
        return switch (item) {
            case UnreadMessage unread -> throw unread.refusal();
            case Transaction it -> {
                var elements = new Elements(it.header().asTexts(), it.parts().asTexts(), it.number(), it.place());
                yield Map.of("id", it.id(), FIELD, Base64.getEncoder().encodeToString(CODEC.encode(elements)));
            }
        };
    }

    /** The transaction that a row carries, or else the row itself. */
    public static Fields orItself(Fields row) {
        var text = row.get(FIELD);
        if (text == null) {
            return row;
        }
        try {
            var it = CODEC.decode(Base64.getDecoder().decode(text));
            var header = Parts.ofTexts(it.header);
            var message = new Message("pacs.008", header.first(Part.MESSAGE_ID));
            return new Transaction(message, header, Parts.ofTexts(it.parts), it.number).at(it.place);
        } catch (RuntimeException _) {
            throw new BadInput(FIELD, text, "a transaction as this release's submit command encodes it");
        }
    }
}
