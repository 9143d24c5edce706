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
    final CaseIndexes caseIndexes = new CaseIndexes();
    final WarningSearch warnings;
    final Standings standings;
    final TimeoutQueue timeouts;
    final Waiting waiting;
    final Census census;
    final Timeouts lateChecks;
    final Resolutions resolutions;
    final Neighbours neighbours;
    final Exhibits exhibits;
    final AccountAlerts accountAlerts;
    final Tracer tracer;
    final BankAlerts bankAlerts;

    private final CitingCases citingCases;
    private final Gradings gradings;

    public Readers(Keys keys, Edges edges, Facts facts, Supplier<Object> holdings) {
        archive = new Archive(keys, facts, holdings);
        cases = new CaseQueue(archive, holdings);
        citingCases = new CitingCases(archive);
        warnings = new WarningSearch(archive, caseIndexes);
        standings = new Standings(archive, citingCases, warnings);
        var stops = new StopLists(archive, holdings);
        timeouts = new TimeoutQueue(archive, standings, stops);
        waiting = new Waiting(archive, stops);
        census = new Census(archive, stops);
        lateChecks = new Timeouts(archive, standings);
        resolutions = new Resolutions(archive);
        neighbours = new Neighbours(archive, edges);
        tracer = new Tracer(archive, edges);
        bankAlerts = new BankAlerts(archive);
        gradings = new Gradings(archive, edges);
        exhibits = new Exhibits(archive, gradings);
        accountAlerts = new AccountAlerts(archive, exhibits, citingCases);
    }

    /** From the writer, once a change of a case is stored. */
    public void onCaseChanged(String caseId) {
        cases.onChanged(caseId);
    }

    public void serve(Answers answers) {
        archive.serve(answers);
        cases.serve(answers);
        citingCases.serve(answers);
        warnings.serve(answers);
        timeouts.serve(answers);
        waiting.serve(answers);
        census.serve(answers);
        lateChecks.serve(answers);
        resolutions.serve(answers);
        neighbours.serve(answers);
        gradings.serve(answers);
        bankAlerts.serve(answers);
        tracer.serve(answers);
        accountAlerts.serve(answers);
        CaseStatus.serve(archive, answers);
        Oversight.serve(archive, answers);
        Bulks.serve(archive, answers);
        OutcomeFeed.serve(archive, answers);
        DueTransfers.serve(archive, answers);
        CaseFile.serve(archive, answers);
        TrailCountries.serve(archive, answers);
        DecidedTransfers.serve(archive, answers);
    }
}
