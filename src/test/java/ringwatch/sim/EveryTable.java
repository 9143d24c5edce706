package ringwatch.sim;

import static java.time.Duration.ofSeconds;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Numbering;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.Policy;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.check.Graded;
import ringwatch.serve.backup.Cursor;
import ringwatch.serve.backup.Horizon;
import ringwatch.store.FactKey;
import ringwatch.store.Table;

/** A story that writes to every table, and what the tables hold. */
record EveryTable(SimulatedCluster cluster) {
    Map<Table, List<String>> facts() {
        return facts(new Horizon(Long.MAX_VALUE, cluster.witness.announcedThrough(), Long.MAX_VALUE, Long.MAX_VALUE));
    }

    void write(String name) {
        var subject = Name.of(name);
        cluster.clients.save(
                cluster.leader(),
                null,
                List.of(
                        new Event.HighRisk("KP", false),
                        new Event.Numbered(new Numbering(subject, List.of()), Event.Numbered.Verb.ADD),
                        new Event.Flagged(subject, Flag.MULE, false),
                        new Event.Acted(new Action(Action.Target.CASE, subject, Action.Verb.TAKE, "ada", 0, "", 0, 0)),
                        new Event.Acted(
                                new Action(Action.Target.TRANSFER, subject, Action.Verb.RELEASE, "ada", 0, "", 0, 0))));
        cluster.save(List.of(new Transfer(subject, subject, subject, 1, 0, true, null)));
        long position = cluster.witness.first(subject).orElseThrow().position();
        save(new Event.OutcomeTold(new PaymentOutcome(
                subject, position, PaymentOutcome.Kind.SETTLED, "", 0, "", false, "ada", 0, 0, 0, 0)));
        var mixed = Name.of("aB%030d".formatted(name.length()));
        cluster.save(List.of(new Transfer(mixed, subject, subject, 1, 0, true, null)));
        var ring = cluster.openRing(3);
        cluster.hosts.forEach(host -> cluster.faults.stall(host, "check", Nanos.millis(300)));
        cluster.save(List.of(ring.closingLeg()));
        cluster.runFor(ofSeconds(2));
        openACaseFromAWeakAlert();
    }

    /** A ring with a rejected leg is weak. The rules get a new version each time. */
    private void openACaseFromAWeakAlert() {
        var ring = cluster.openRing(4);
        var leg = cluster.witness.first(ring.legs().get(1).id()).orElseThrow();
        save(Graded.change(Graded.DEFAULTS.with(Rules.Field.MULE_MONEY, leg.position())));
        save(Graded.reject(new Subject(leg.position(), leg.transfer(), Policy.DEFAULT)));
        cluster.save(List.of(ring.closingLeg()));
        cluster.runFor(ofSeconds(2));
        save(new Event.Acted(Action.opening(cluster.witness.alerts.getLast(), "ada", 0, "")));
        cluster.runFor(ofSeconds(1));
    }

    private void save(Event event) {
        cluster.clients.save(cluster.leader(), null, List.of(event));
        cluster.runUntil("it is saved", cluster.clients::areIdle);
    }

    Map<Table, List<String>> facts(Horizon horizon) {
        var facts = new TreeMap<Table, List<String>>();
        for (int shard = 0; shard < Shape.FIVE_NODES.shards(); shard++) {
            for (var next = new Cursor(horizon, shard, null, FactKey.NONE); next != null; ) {
                var cursor = next;
                var part = cluster.ask(node -> node.controls().part(cursor));
                part.facts()
                        .forEach(fact -> facts.computeIfAbsent(fact.table(), _ -> new ArrayList<>())
                                .add(HexFormat.of().formatHex(fact.key()) + "="
                                        + HexFormat.of().formatHex(fact.value())));
                next = part.next();
            }
        }
        return facts;
    }
}
