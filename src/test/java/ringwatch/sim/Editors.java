package ringwatch.sim;

import static ringwatch.sim.Checker.require;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.base.model.SenderView;
import ringwatch.serve.ChangeRequest;
import ringwatch.serve.ChangeRequest.Fate;

/** Admins who change the same few things from views of any age, over a network that holds requests up. The log's record judges them. */
final class Editors {
    int saved;
    int conflicts;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;

    /** Rows that are sent only once, and so can be traced to their sender's view even if she got no answer. */
    private final Map<Event, SenderView> signed = new HashMap<>();

    private long told;
    private boolean isStopped;

    Editors(SimulatedCluster cluster) {
        this.cluster = cluster;
        scheduler = cluster.scheduler;
        scheduler.every(Nanos.millis(40), () -> {
            for (int i = 0; i < 3 && !isStopped; i++) {
                edit();
            }
        });
    }

    void stop() {
        isStopped = true;
    }

    List<Saved> undoneUnseen() {
        return cluster.witness.saved.stream()
                .filter(row -> signed.containsKey(row.event()))
                .flatMap(row -> undoneBy(row.event(), signed.get(row.event()), Set.of())
                        .filter(undone -> undone.position() < row.position()))
                .toList();
    }

    private void edit() {
        var view = scheduler.chance(0.2)
                ? SenderView.NONE
                : SenderView.at(scheduler.chance(0.8) ? told : scheduler.between(0, told));
        var events = new ArrayList<Event>();
        if (scheduler.chance(0.3)) {
            events.add(new Event.Account(name(), null, "bank " + signed.size(), null));
            signed.put(events.getFirst(), view);
        } else {
            Stream.generate(this::event).limit(scheduler.between(1, 3)).forEach(events::add);
        }
        scheduler.after(scheduler.between(0, scheduler.chance(0.8) ? Nanos.millis(3) : Nanos.seconds(2)), () -> {
            if (!isStopped) {
                cluster.clients.change(
                        scheduler.pick(cluster.hosts), events, view, result -> check(events, view, result));
            }
        });
    }

    private Event event() {
        boolean either = scheduler.chance(0.5);
        return switch (scheduler.random.nextInt(5)) {
            case 0 -> new Event.Account(name(), null, null, either ? "DE" : "FR");
            case 1 -> new Event.Identifier(name(), Name.of("device:edited"), either);
            case 2 -> new Event.Flagged(name(), scheduler.chance(0.5) ? Flag.MULE : Flag.EXEMPT_ACCOUNT, either);
            case 3 -> new Event.HighRisk("AQ", either);
            default ->
                new Event.RulesChanged(
                        Rules.DEFAULT.with(Rules.Field.FLOW_MIN_LEGS, either ? 2 : 3),
                        List.of(Rules.Field.FLOW_MIN_LEGS));
        };
    }

    /** New names keep coming, so that some things have no past. */
    private Name name() {
        return Name.of("EDITED" + (scheduler.chance(0.5) ? 0 : scheduler.now() / Nanos.millis(300)));
    }

    private void check(List<Event> events, SenderView view, ChangeRequest.Result result) {
        var own = new HashSet<Long>();
        for (int i = 0; i < events.size(); i++) {
            var event = events.get(i);
            var undone = undoneBy(event, view, own).map(Saved::position).toList();
            switch (result.fates().get(i)) {
                case Fate.Saved(long position) -> {
                    require(cluster.witness.saved.contains(new Saved(position, event)), "It is saved as told", event);
                    require(
                            undone.stream().allMatch(other -> other >= position) || isReplacedLater(events, i),
                            "No change undoes one that its sender had not seen",
                            event,
                            view,
                            undone);
                    own.add(position);
                    saved++;
                }
                case Fate.InConflict(var conflict) -> {
                    require(
                            undone.contains(conflict.position()),
                            "A conflict names a change that it would undo",
                            event,
                            view,
                            conflict);
                    require(
                            conflict.position() <= result.through(),
                            "The answer's position covers the conflict",
                            result);
                    conflicts++;
                }
                case Fate.Requested _ -> require(false, "Nothing waits for an approval while none is needed", event);
                case Fate.Failed _ -> {}
            }
        }
        told = Math.max(told, result.through());
    }

    /** Such an event is never in force. The request's last word on the thing is judged in its place. */
    private static boolean isReplacedLater(List<Event> events, int index) {
        return events.stream().skip(index + 1L).anyMatch(later -> thingOf(later).equals(thingOf(events.get(index))));
    }

    private Stream<Saved> undoneBy(Event event, SenderView view, Set<Long> own) {
        return cluster.witness.saved.stream()
                .filter(other -> other.position() > view.through() && !own.contains(other.position()))
                .filter(other -> thingOf(other.event()).equals(thingOf(event)))
                .filter(other -> !valueOf(other.event()).equals(valueOf(event))
                        || (!view.isStated() && valueOf(other.event()).equals("removed")));
    }

    private static List<?> thingOf(Event event) {
        return switch (event) {
            case Event.Account row -> List.of(row.account());
            case Event.Identifier link -> List.of(link.customer(), link.identifier());
            case Event.Flagged flagged -> List.of(flagged.subject(), flagged.flag());
            case Event.HighRisk change -> List.of(change.country());
            case Event.RulesChanged change -> change.fields();
            default -> List.of();
        };
    }

    private static Object valueOf(Event event) {
        return switch (event) {
            case Event.Identifier link when link.remove() -> "removed";
            case Event.Flagged flagged when flagged.remove() -> "removed";
            case Event.HighRisk change when change.remove() -> "removed";
            case Event.RulesChanged change -> change.values().flowMinLegs();
            default -> event;
        };
    }
}
