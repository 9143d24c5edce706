package ringwatch.pipeline.check.mule.filter;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import ringwatch.base.model.Name;

/**
 * The names behind one key at the far end of a hub's transfers, as read from all those in a range of positions. It stays true
 * whatever is saved later.
 */
public record FarEnds(long after, long through, Set<Name> names) {
    /** The two ranges as one if they touch, and otherwise this. */
    public FarEnds join(FarEnds other) {
        if (other.through < after || through < other.after) {
            return this;
        }
        var both = Stream.concat(names.stream(), other.names.stream()).collect(Collectors.toUnmodifiableSet());
        return new FarEnds(Math.min(after, other.after), Math.max(through, other.through), both);
    }
}
