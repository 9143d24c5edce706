package ringwatch.pipeline.check.trail;

import java.util.List;
import java.util.function.Consumer;
import ringwatch.base.model.Name;
import ringwatch.store.Edges;

/** The transfers as a search sees them, with a number for each account. */
interface Graph {
    long number(Name account);

    /** Answers the probes, in their order. */
    void list(List<Probe> probes, Consumer<List<Edges.Slice>> then);
}
