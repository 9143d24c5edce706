package ringwatch.cluster.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Precondition.Thing;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Since;
import ringwatch.cluster.legacy.Conditions;

/** Judges each {@link Precondition} at its place in the log, and keeps what that needs of the changes before it. */
public final class Preconditions {
    /**
     * What a checkpoint stores.
     *
     * @param conditions empty unless the log ends in entries of format 3
     * @param alerts null before format 5
     */
    public record State(
            List<RecentWrites.Batch> recent,
            List<SettingHistory.Entry> settings,
            List<Saved> conditions,
            @Since(5) RecentAlerts.@Nullable State alerts,
            @Since(5) List<RecentUuids.Batch> uuids,
            @Since(5) long uuidsForgottenThrough) {
        State withoutRecentWrites() {
            return new State(List.of(), settings, conditions, null, List.of(), 0);
        }
    }

    private final RecentWrites recent;
    private final SettingHistory settings;
    private final Conditions conditions;
    private final RecentUuids uuids;
    private RecentAlerts alerts;

    Preconditions(LedgerState ledger) {
        var state = ledger.preconditions() != null ? ledger.preconditions() : beforeFormat4(ledger);
        recent = new RecentWrites(state.recent);
        settings = new SettingHistory(state.settings);
        conditions = new Conditions(state.conditions);
        uuids = new RecentUuids(state.uuids, state.uuidsForgottenThrough);
        alerts = state.alerts != null
                ? new RecentAlerts(state.alerts)
                : RecentAlerts.after(ledger.decisions().alerts());
    }

    /**
     * False also if it was read too long ago to tell. Every front loop runs this for each batch of releases, some hundred times a
     * second in a burst, so it and all that it calls use no streams.
     */
    boolean holds(Precondition precondition, Events events, @Nullable Chunk chunk, Cutoff cutoff) {
        long forgotten = Math.max(cutoff.records(), cutoff.since() > precondition.readAt() ? cutoff.alertsAbout() : 0);
        var ofAlerts = new ArrayList<Thing.Alerts>();
        for (var read : precondition.reads()) {
            if (read instanceof Thing.TransferRecord(long position) && position <= forgotten) {
                return false;
            } else if (read instanceof Thing.Alerts each) {
                ofAlerts.add(each);
            }
        }
        return recent.allow(precondition, events, chunk) && alerts.allow(ofAlerts);
    }

    /** Takes each batch that is saved. */
    void note(WriteSet writes, @Nullable Chunk chunk, SavedEvents events, long lastPosition) {
        recent.note(writes, chunk, lastPosition);
        events.forEachPlain(settings::note);
    }

    void note(Alerted alerted) {
        if (!alerted.isWeak()) {
            alerts.note(alerted.alert());
        }
    }

    /** Until format 5, each node knows only the alerts since its own start. From there on, all must know the same. */
    void beginAlertsAfter(long number) {
        alerts = RecentAlerts.after(number);
    }

    void forgetThrough(Supplier<Aging.Progress> old) {
        recent.forgetThrough(() -> old.get().position());
        alerts.forgetThrough(() -> old.get().alerts());
    }

    /** What a batch of an earlier format saves. */
    Events underConditions(List<Event> events, long firstPosition, Cutoff cutoff) {
        var ruled = new ArrayList<>(events);
        conditions.rule(firstPosition, ruled, cutoff);
        return new Events.Plain(ruled);
    }

    /** No batch of an earlier format can follow. */
    void endConditions() {
        conditions.clear();
    }

    SettingHistory settings() {
        return settings;
    }

    RecentUuids uuids() {
        return uuids;
    }

    State state(int format) {
        return new State(
                recent.state(),
                settings.state(),
                conditions.state(),
                LogRule.SHARES_RECENT_ALERTS.holdsIn(format) ? alerts.state() : null,
                uuids.state(),
                uuids.forgottenThrough());
    }

    /** Those formats kept recent changes among the events, and no history of the settings. */
    private static State beforeFormat4(LedgerState ledger) {
        var recent = new ArrayList<RecentWrites.Batch>();
        for (var saved : ledger.kept()) {
            if (saved.event() instanceof Event.Traced(int lane, long source, long through, long[] writes)) {
                recent.add(new RecentWrites.Batch(lane, source, through, writes));
            }
        }
        var settings =
                SettingHistory.assumed(ledger.policy().rules(), ledger.aging().retention(), ledger.lastPosition());
        return new State(recent, settings.state(), ledger.kept(), null, List.of(), 0);
    }
}
