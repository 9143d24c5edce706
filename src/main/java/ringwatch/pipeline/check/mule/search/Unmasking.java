package ringwatch.pipeline.check.mule.search;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Subject;
import ringwatch.pipeline.check.Agenda;
import ringwatch.pipeline.check.mule.filter.FarEnds;
import ringwatch.pipeline.check.mule.filter.MuleLegs;
import ringwatch.pipeline.check.mule.hubs.Probe;
import ringwatch.store.Ref;

/**
 * Finds out which accounts stand behind a key that a flagged hub's sketch lets through, from the hub's own transfers with that key.
 * It reads a page at a time, newest first, and leaves what it has learnt with the hub for the node's other searches.
 */
final class Unmasking {
    private final Keys keys;
    private final MuleLegs.Hub hub;
    private final long key;
    private final long forgottenThrough;
    private FarEnds read;
    private Probe probe;

    Unmasking(Keys keys, MuleLegs.Hub hub, long key, Subject subject) {
        this.keys = keys;
        this.hub = hub;
        this.key = key;
        this.forgottenThrough = subject.forgottenThrough();
        this.read = new FarEnds(subject.position(), subject.position(), Set.of());
        this.probe = Probe.first(hub.key, key, subject, Probe.LATER_LEADS);
    }

    /** False also while some of the transfers are unread. */
    boolean hasOnly(Predicate<Name> test) {
        return read.after() <= forgottenThrough && read.names().stream().allMatch(test);
    }

    void readOn(Agenda agenda) {
        var shared = hub.farEnds(key);
        read = shared == null ? read : read.join(shared);
        if (read.after() > forgottenThrough) {
            long known = shared != null && shared.through() < read.after() ? shared.through() : 0;
            var asked = probe.between(Math.max(known, forgottenThrough), read.after());
            agenda.ask(keys.shard(hub.key), asked, leads -> onLeads(agenda, asked, leads));
        }
    }

    private void onLeads(Agenda agenda, Probe asked, Probe.Leads leads) {
        probe = asked.after(leads, new long[0]);
        if (leads.beforeRef() == asked.beforeRef()) {
            return;
        }
        long after = leads.beforeRef() == 0 ? asked.forgottenThrough() : Ref.position(leads.beforeRef()) - 1;
        var names = new HashSet<Name>();
        int[] unread = {leads.refs().length};
        for (long ref : leads.refs()) {
            agenda.add(() -> agenda.ask(Ref.idShard(ref), new MuleSearch.LegAt(Ref.position(ref)), leg -> {
                Stream.of(leg.payer(), leg.payee())
                        .filter(end -> keys.key(end) == key)
                        .forEach(names::add);
                if (--unread[0] == 0) {
                    learn(after, names);
                }
            }));
        }
        if (leads.refs().length == 0) {
            learn(after, names);
        }
    }

    private void learn(long after, Set<Name> names) {
        read = hub.learn(key, read.join(new FarEnds(after, read.after(), names)), forgottenThrough);
    }
}
