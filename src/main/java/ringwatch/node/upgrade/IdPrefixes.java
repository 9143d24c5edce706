package ringwatch.node.upgrade;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import ringwatch.base.model.Name;
import ringwatch.pipeline.ingest.Intake;

/**
 * Tallies what stands before the first colon of stored transfer ids. Earlier releases dropped a bank's name with its last token, so
 * this is the only trace of it. The hub's own ids can have colons too, above all a pacs.008's {@code MsgId:1}, so only the weightiest
 * are kept. Owned by one thread.
 */
final class IdPrefixes {
    /** A search tries each. */
    static final int KEPT = 256;

    /** Beyond this many, the lighter half is forgotten. */
    private static final int TALLIED = 100_000;

    /** An id that cannot be a transaction's number outweighs a whole message. */
    private static final long UNNUMBERED_WEIGHT = Intake.MAX_EVENTS + 1;

    private static final Pattern TRANSACTION_NUMBER = Pattern.compile("[1-9]\\d{0,3}|10000");

    record Prefix(String text, long weight) {}

    private final Map<String, Long> weights = new HashMap<>();

    void add(Name id) {
        var text = id.toString();
        int colon = text.indexOf(':');
        if (colon > 0) {
            boolean isNumbered = TRANSACTION_NUMBER
                    .matcher(text)
                    .region(colon + 1, text.length())
                    .matches();
            add(new Prefix(text.substring(0, colon), isNumbered ? 1 : UNNUMBERED_WEIGHT));
        }
    }

    void add(Prefix prefix) {
        weights.merge(prefix.text, prefix.weight, Long::sum);
        if (weights.size() > TALLIED) {
            var heavier = weightiest(TALLIED / 2);
            weights.clear();
            heavier.forEach(this::add);
        }
    }

    List<Prefix> weightiest(int most) {
        return weights.entrySet().stream()
                .map(entry -> new Prefix(entry.getKey(), entry.getValue()))
                .sorted(Comparator.comparingLong(Prefix::weight).reversed().thenComparing(Prefix::text))
                .limit(most)
                .toList();
    }
}
