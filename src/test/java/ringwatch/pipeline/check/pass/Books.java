package ringwatch.pipeline.check.pass;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Optional;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.check.Graded;
import ringwatch.pipeline.check.LogTail;
import ringwatch.pipeline.check.OneProcessGraph;
import ringwatch.pipeline.check.Turns;
import ringwatch.pipeline.check.grade.Exemptions;
import ringwatch.tools.oracle.Oracle;

/** The check and the oracle, on the same events and under a new cluster's rules. */
final class Books {
    static final String RISKY = "KP";

    final OneProcessGraph graph;
    final PassCheck check;
    final LogTail tail;
    final Oracle oracle = new Oracle();
    final LongArrayList voids = new LongArrayList();
    long position;
    private int transfers;

    Books(Keys keys) {
        graph = new OneProcessGraph(keys, 1);
        tail = new LogTail(keys);
        check = graph.start(new PassCheck(keys, graph.edges(), graph.facts(), Turns.UNCOUNTED, Exemptions.UNKNOWN));
        save(Graded.change(Graded.DEFAULTS));
        save(new Event.HighRisk(RISKY, false));
    }

    Saved save(Event event) {
        var saved = graph.save(event);
        oracle.add(saved);
        tail.onSaved(List.of(saved));
        position = saved.position();
        return saved;
    }

    /** Transfers are named T1, T2 and so on. */
    Subject pay(String payer, String payee, long amountMinor, long timeMicros) {
        var transfer = new Transfer(
                Name.of("T" + ++transfers), Name.of(payer), Name.of(payee), amountMinor, timeMicros, false, null);
        return graph.subjectOf(save(new Event.Live(transfer)));
    }

    /** The log shows a transfer, where the graph gets no leg. */
    void resend(String payer, String payee, long amountMinor, long timeMicros) {
        var saved = graph.save(new Event.TokenRevoked(""));
        var transfer =
                new Transfer(Name.of("T1"), Name.of(payer), Name.of(payee), amountMinor, timeMicros, false, null);
        oracle.add(saved);
        position = saved.position();
        tail.onSaved(List.of(new Saved(position, new Event.Live(transfer))));
        voids.add(position);
    }

    /** Imports a payment's copy under another id. */
    void imports(String id, Transfer payment) {
        save(new Event.History(payment.under(Name.of(id))));
    }

    /** Imports a payment in the hub's id space, after which its bank sends it. */
    Subject payTwice(String payer, String payee, long amountMinor, long timeMicros) {
        var id = "T" + ++transfers;
        var banks = new Transfer(
                Name.of("north:" + id), Name.of(payer), Name.of(payee), amountMinor, timeMicros, false, null);
        imports(id, banks);
        return graph.subjectOf(save(new Event.Live(banks)));
    }

    Optional<Evidence> judge(Subject subject) {
        return graph.judge(check, subject);
    }
}
