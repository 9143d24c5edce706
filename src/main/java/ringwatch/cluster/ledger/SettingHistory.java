package ringwatch.cluster.ledger;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import ringwatch.base.model.Conflict;
import ringwatch.base.model.Event;
import ringwatch.base.model.Retention;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;

/** Where each rule and the retention were last set. It is to them what the shards' versions are to reference data. */
public final class SettingHistory {
    /** The rules of the releases that kept no history. */
    private static final List<Rules.Field> OLDEST_RULES = Rules.Field.ALL.subList(0, 4);

    /**
     * A setting's last value.
     *
     * @param otherValuePosition where it was last given another value, or 0 if it never was
     */
    public record Entry(String name, List<Long> value, long position, long otherValuePosition) {
        long lastOtherThan(List<Long> wanted) {
            return wanted.equals(value) ? otherValuePosition : position;
        }
    }

    private record Setting(String name, List<Long> value) {}

    private final Map<String, Entry> entries = new TreeMap<>();

    SettingHistory(List<Entry> state) {
        state.forEach(entry -> entries.put(entry.name, entry));
    }

    /** For a state that has only the values in force. Each counts as set at the latest position at which it can have been. */
    static SettingHistory assumed(Rules rules, Retention retention, long lastPosition) {
        var history = new SettingHistory(List.of());
        history.note(new Saved(rules.version(), new Event.RulesChanged(rules, OLDEST_RULES)));
        history.note(new Saved(lastPosition, new Event.RetentionChanged(retention)));
        return history;
    }

    /** A change above a position that gave one of the event's settings another value. */
    public Optional<Conflict> conflictOf(Event event, long seenThrough) {
        return settingsOf(event)
                .map(setting -> new Conflict(setting.name, lastOtherThan(setting)))
                .filter(conflict -> conflict.position() > seenThrough)
                .findFirst();
    }

    /** If the event sets only when holds expire, or only how, the last setting of the other. Each decides what the other does. */
    public Optional<Conflict> otherHalfOfExpiry(Event event) {
        var unnamed = Stream.of(Rules.Field.HOLD_FOR, Rules.Field.ON_EXPIRY)
                .filter(half -> event instanceof Event.RulesChanged change
                        && !change.fields().contains(half))
                .toList();
        return Optional.ofNullable(
                        unnamed.size() == 1 ? entries.get(unnamed.getFirst().label()) : null)
                .map(other -> new Conflict(other.name, other.position));
    }

    boolean wasEverSet(String name) {
        return entries.containsKey(name);
    }

    void note(Saved saved) {
        settingsOf(saved.event())
                .forEach(setting -> entries.put(
                        setting.name,
                        new Entry(setting.name, setting.value, saved.position(), lastOtherThan(setting))));
    }

    List<Entry> state() {
        return List.copyOf(entries.values());
    }

    private long lastOtherThan(Setting setting) {
        var entry = entries.get(setting.name);
        return entry == null ? 0 : entry.lastOtherThan(setting.value);
    }

    private static Stream<Setting> settingsOf(Event event) {
        return switch (event) {
            case Event.RulesChanged(var rules, var fields) ->
                Stream.of(
                                fields.stream().map(field -> new Setting(field.label(), List.of(rules.get(field)))),
                                rules.texts().stream().map(text -> new Setting(text.name(), List.of(text.digest()))),
                                rules.reasonRules()
                                        .settings()
                                        .map(set -> new Setting(set.name(), List.of(set.digest()))))
                        .flatMap(settings -> settings);
            case Event.RetentionChanged(var retention) ->
                Stream.of(
                        new Setting("the retention", retention.values().boxed().toList()));
            case Event.ProviderChanged(var provider) ->
                Stream.of(new Setting("the provider", List.of(SignIns.digestOf(provider))));
            case Event.Payment _,
                    Event.Reference _,
                    Event.Numbered _,
                    Event.Forgot _,
                    Event.TokenGranted _,
                    Event.TokenRevoked _,
                    Event.TokenEnabled _,
                    Event.SignedIn _,
                    Event.SignedOut _,
                    Event.Handling _,
                    Event.Upkeep _ -> Stream.empty();
        };
    }
}
