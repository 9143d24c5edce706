package ringwatch.serve.casework;

import java.util.function.Supplier;
import ringwatch.base.model.Keys;
import ringwatch.cluster.reads.Answers;
import ringwatch.store.Edges;
import ringwatch.store.Facts;

/** The parts that read the shards. They are made before the rest of a node, which must know every kind of question. */
public final class Readers {
    final Archive archive;
    final CaseQueue cases;
    final Standings standings;
    final TimeoutQueue timeouts;
    final Resolutions resolutions;
    final Neighbours neighbours;

    private final ConfirmedLegs confirmedLegs;

    public Readers(Keys keys, Edges edges, Facts facts, Supplier<Object> holdings) {
        archive = new Archive(keys, facts);
        cases = new CaseQueue(archive);
        confirmedLegs = new ConfirmedLegs(archive, holdings);
        standings = new Standings(archive, confirmedLegs);
        timeouts = new TimeoutQueue(archive, standings, holdings);
        resolutions = new Resolutions(archive);
        neighbours = new Neighbours(archive, edges);
    }

    public void serve(Answers answers) {
        archive.serve(answers);
        cases.serve(answers);
        confirmedLegs.serve(answers);
        timeouts.serve(answers);
        resolutions.serve(answers);
        neighbours.serve(answers);
        CaseFile.serve(archive, answers);
        TrailCountries.serve(archive, answers);
        DecidedTransfers.serve(archive, answers);
    }
}
