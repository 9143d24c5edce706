package ringwatch.serve.casework;

import java.util.List;
import java.util.stream.Stream;
import ringwatch.base.model.Precondition.Thing;
import ringwatch.cluster.ledger.Approvals;
import ringwatch.serve.casework.Bearing.Warning;

/** What people have done, said and asked about the things around a subject: its accounts, its legs, or its case. */
public record Remarks(List<History> histories, List<Approvals.Entry> requests, List<Thing> reads) {
    static final Remarks NONE = new Remarks(List.of(), List.of(), List.of());

    public List<History.Entry> actions() {
        return histories.stream().flatMap(history -> history.entries().stream()).toList();
    }

    /** @param since as in {@link Bearing#allOf} */
    Stream<Bearing> bearings(long since) {
        return Stream.concat(
                histories.stream().flatMap(history -> Bearing.allOf(history, since)),
                requests.stream().flatMap(entry -> Requests.bearingsOf(entry, Warning.NONE)));
    }
}
