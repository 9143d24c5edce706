package ringwatch.pipeline.check.trail;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.store.Edges;

/** The graph as stored. Accounts that share a key look like one, so what is found here needs confirming. */
record KeyedGraph(Keys keys, Reader reader, Ends ends, boolean skipExempt) implements Graph {
    @Override
    public long number(Name account) {
        return keys.key(account);
    }

    @Override
    public boolean isCached(Trail trail) {
        return !skipExempt && reader.isCached(trail.account, trail.heading.direction(), trail.followedBy != 0);
    }

    @Override
    public void list(List<Probe> probes, Consumer<List<Edges.Slice>> then) {
        reader.list(wantedBy(probes), skipExempt, then);
    }

    @Override
    public Graph lookingAhead(Search search) {
        return new Lookahead(this, search);
    }

    List<Wanted> wantedBy(List<Probe> probes) {
        var wanted = new ArrayList<Wanted>(probes.size());
        for (var probe : probes) {
            var trail = probe.trail();
            var band = trail.band(trail.account).without(trail.cameFrom(ends));
            wanted.add(new Wanted(band, probe.limit(), trail.followedBy));
        }
        return wanted;
    }
}
