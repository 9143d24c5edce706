package ringwatch.base.model;

import java.util.List;
import java.util.stream.Stream;

/**
 * What the sender of a change has seen. Her change may replace that, and nothing else.
 *
 * @param through she has seen every change through this position
 * @param isStated false if she named no position, and so has seen nothing
 * @param own the parts of her request that are saved already
 */
public record SenderView(long through, boolean isStated, List<Part> own) {
    public static final SenderView NONE = new SenderView(0, false, List.of());

    /** The positions from the first to the last. */
    public record Part(long first, long last) {}

    public static SenderView at(long position) {
        return new SenderView(position, true, List.of());
    }

    public SenderView withOwn(long first, long last) {
        var parts = Stream.concat(own.stream(), Stream.of(new Part(first, last)));
        return new SenderView(through, isStated, parts.toList());
    }

    public boolean covers(long position) {
        return position <= through || own.stream().anyMatch(part -> part.first <= position && position <= part.last);
    }
}
