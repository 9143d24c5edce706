package ringwatch.pipeline.check.trail;

import java.util.List;
import java.util.function.Consumer;
import ringwatch.base.model.Name;
import ringwatch.store.Edges;

/** The transfers as a search sees them, with a number for each account. */
interface Graph {
    long number(Name account);

    /** Whether a probe of this trail would probably take no round trip. The answer may change from one call to the next, so only speed may depend on it. */
    default boolean isCached(Trail trail) {
        return false;
    }

    /** The same graph, for one search that begins before its transfer is saved. It may answer within the call. */
    default Graph lookingAhead(Search search) {
        return this;
    }

    /** Answers the probes, in their order. */
    void list(List<Probe> probes, Consumer<List<Edges.Slice>> then);
}
