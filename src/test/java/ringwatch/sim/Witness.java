package ringwatch.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Name;
import ringwatch.base.model.Policy;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Row;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.Alerted;
import ringwatch.cluster.ledger.Change;
import ringwatch.cluster.ledger.Ending;
import ringwatch.cluster.ledger.Envelope;
import ringwatch.cluster.ledger.Events;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.LedgerState;
import ringwatch.cluster.ledger.Parcel;
import ringwatch.cluster.ledger.Placement;
import ringwatch.cluster.ledger.Rows;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.log.RestoredLog;
import ringwatch.tools.oracle.Oracle;

/**
 * Sees each entry at the moment that it is committed, and so knows what is truly saved. It uses a ledger only to read
 * the entries. Which transfers are resends, and what each decision must be, it works out itself.
 */
final class Witness {
    /** The first transfer with an id, or the first since that was forgotten. History has no reasons. */
    record First(long position, Event.Payment payment, List<Reason> reasons, long savedAtNanos) {
        boolean isLive() {
            return payment instanceof Event.Live;
        }

        Transfer transfer() {
            return payment.transfer();
        }
    }

    /** An alert that must be raised. */
    record Owed(String alertId, long savedAtNanos) {}

    final Policy firstPolicy;
    final Oracle oracle;

    /** The ids of transfers that the story knows to have no reason, where the oracle would take minutes to find none. */
    final Set<Name> knownHarmless = new HashSet<>();

    /** Resends included, in the order of their positions. */
    final List<Saved> saved = new ArrayList<>();

    /** For each id, its last use. */
    final Map<Name, First> firsts = new LinkedHashMap<>();

    final TreeMap<Long, First> byPosition = new TreeMap<>();
    private final Map<Name, List<First>> usesById = new LinkedHashMap<>();
    /** The feeds, forgotten items included. */
    final List<Row> rows = new ArrayList<>();

    final List<Alert> alerts = new ArrayList<>();
    Cutoff cutoff = Cutoff.NONE;

    final List<Owed> owedAlerts = new ArrayList<>();
    final TreeSet<Long> resends = new TreeSet<>();
    final TreeSet<Long> announcedAsVoid = new TreeSet<>();

    /** For each recorded alert, what the notices before it covered. */
    final Map<Long, Long> announcedAtAlert = new HashMap<>();

    /** The chunks of each parcel that the log has cited. */
    final Map<Parcel, List<Events.History>> parcels = new HashMap<>();

    /** Reads a parcel that the log cites for the first time. */
    Function<Parcel, List<Events.History>> onParcel = _ -> List.of();

    long liveTransfers;
    long trimmedThrough;
    Runnable onApplied = () -> {};
    Runnable onPlaced = () -> {};
    Consumer<Saved> onSaved = _ -> {};

    private final Scheduler scheduler;
    final Ledger ledger;
    private final TreeMap<Long, Cutoff> cutoffSinceNanos = new TreeMap<>(Map.of(-1L, Cutoff.NONE));
    private long announcedThrough;
    private long indexShift;

    Witness(Scheduler scheduler, ClusterConfig config) {
        this.scheduler = scheduler;
        this.ledger = new Ledger(LedgerState.first(config));
        this.firstPolicy = ledger.policy();
        this.oracle = new Oracle(firstPolicy);
    }

    /** Goes through the log of another cluster, from whose backup this one is restored. */
    void inherit(ClusterConfig pastConfig, List<ReplicatedLog.Entry> past, long untilPosition, ClusterConfig config) {
        ledger.load(LedgerState.first(pastConfig));
        var ending = new Ending(untilPosition);
        past.forEach(entry -> take(ledger.apply(Envelope.open(entry), ending)));
        ledger.load(ledger.state().restoredInto(config, new Grant("", "admin", Grant.Role.ADMIN)));
        trimmedThrough = 0;
        indexShift = RestoredLog.BACKUP_INDEX;
    }

    void onCommitted(ReplicatedLog.Entry entry) {
        var asNodesSeeIt = new ReplicatedLog.Entry(entry.index() + indexShift, entry.term(), entry.bytes());
        take(ledger.apply(Envelope.open(asNodesSeeIt)));
        onApplied.run();
    }

    private void take(List<Change> changes) {
        oracle.reach(ledger.format());
        for (var change : changes) {
            switch (change) {
                case Change.Accepted accepted ->
                    accepted.events().withPortions(this::rowsOf).forEach(this::onSaved);
                case Change.Announced notice -> {
                    announcedThrough = notice.through();
                    for (long position : notice.voids()) {
                        announcedAsVoid.add(position);
                    }
                }
                case Change.OutOfTurn _, Change.Lapsed _, Change.Signed _, Change.Opened _ -> {}
                case Rows decided -> rows.addAll(decided.unpack());
                case Alerted alerted -> {
                    var alert = alerted.alert();
                    alerts.add(alert);
                    announcedAtAlert.put(alert.number(), announcedThrough);
                }
                case Change.Reported(var alert, int _) -> {
                    alerts.add(alert);
                    announcedAtAlert.put(alert.number(), announcedThrough);
                }
                case Change.Trimmed(long through) -> {
                    scheduler.trace("trimmed through", through);
                    trimmedThrough = Math.max(trimmedThrough, through);
                }
                case Change.Placed placed -> {
                    scheduler.trace("placed", placed.placement().copies());
                    onPlaced.run();
                }
            }
        }
    }

    Optional<First> first(Name id) {
        return Optional.ofNullable(firsts.get(id));
    }

    Optional<First> at(long position, Name id) {
        return Optional.ofNullable(byPosition.get(position))
                .filter(first -> first.transfer().id().equals(id));
    }

    /** The uses of an id that a request sent then can have met: those forgotten earlier are left out. */
    Stream<First> usesSince(long nanos, Name id) {
        long forgottenThrough = cutoffBefore(nanos).records();
        return usesById.getOrDefault(id, List.of()).stream().filter(first -> first.position() > forgottenThrough);
    }

    Cutoff cutoffBefore(long nanos) {
        return Objects.requireNonNull(cutoffSinceNanos.lowerEntry(nanos)).getValue();
    }

    boolean isForgotten(First first) {
        return first.position() <= cutoff.records();
    }

    /** An alert's own id is used again when its transfer's is. */
    static String alertKey(long position, Reason reason) {
        return position + "/" + reason.label();
    }

    long announcedThrough() {
        return announcedThrough;
    }

    Placement placement() {
        return ledger.placement();
    }

    boolean isMovingShards() {
        return placement().copies().stream().anyMatch(nodes -> nodes.size() != Placement.COPIES);
    }

    private Events rowsOf(Events.Parcelled handle) {
        return parcels.computeIfAbsent(handle.parcel(), onParcel).get(handle.chunk());
    }

    private void onSaved(Saved event) {
        scheduler.trace("saved", event);
        saved.add(event);
        onSaved.accept(event);
        if (event.event() instanceof Event.Forgot(var next)) {
            cutoff = next;
            cutoffSinceNanos.put(scheduler.now(), next);
        }
        if (!(event.event() instanceof Event.Payment payment)) {
            oracle.add(event);
        } else if (first(payment.transfer().id())
                .filter(first -> !isForgotten(first))
                .isPresent()) {
            resends.add(event.position());
        } else {
            oracle.add(event);
            var id = payment.transfer().id();
            boolean live = payment instanceof Event.Live;
            var reasons = live && !knownHarmless.contains(id) ? oracle.reasons(event.position()) : List.<Reason>of();
            var first = new First(event.position(), payment, reasons, scheduler.now());
            firsts.put(id, first);
            usesById.computeIfAbsent(id, _ -> new ArrayList<>()).add(first);
            byPosition.put(event.position(), first);
            reasons.forEach(reason -> owedAlerts.add(new Owed(alertKey(event.position(), reason), scheduler.now())));
            liveTransfers += live ? 1 : 0;
        }
    }
}
