package ringwatch.node.upgrade;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import ringwatch.base.input.OldNames;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Saved;
import ringwatch.store.FactStore;
import ringwatch.store.reference.ReferenceData;
import ringwatch.store.reference.StoredEvents;

/**
 * Where spellings become one name, their versions interleave, and a removal under one would clear what another still had.
 * This turns such a last removal into a setting. It serves flags, and a customer's identifiers.
 */
final class MergedFlags {
    private final Keys keys;
    private final IntPredicate holds;
    private final FactStore facts;
    private final long through;

    /** A removal above {@code through} is one made after the upgrade, and stands. */
    MergedFlags(Keys keys, IntPredicate holds, FactStore facts, long through) {
        this.keys = keys;
        this.holds = holds;
        this.facts = facts;
        this.through = through;
    }

    /** Once the respelt events are among the facts. It goes over them in rounds, and holds about so many in each. */
    void keepWhatAnySpellingHad(List<Supplier<List<Saved>>> pages, int atOnce) {
        long rounds = Math.ceilDiv(eventsOf(pages).filter(this::endsRemoved).count(), atOnce);
        LongStream.range(0, rounds)
                .forEach(round -> merge(eventsOf(pages)
                        .filter(old -> Math.floorMod(newSettingOf(old).hashCode(), rounds) == round)
                        .filter(this::endsRemoved)
                        .collect(Collectors.groupingBy(
                                MergedFlags::newSettingOf, LinkedHashMap::new, Collectors.toList()))));
    }

    private Stream<Saved> eventsOf(List<Supplier<List<Saved>>> pages) {
        return pages.stream()
                .flatMap(page -> page.get().stream())
                .filter(old -> old.position() <= through && isSetting(settingOf(old.event())));
    }

    private boolean endsRemoved(Saved old) {
        var setting = newSettingOf(old);
        return isSetting(setting)
                && factsOf(setting).stream()
                        .map(fact ->
                                StoredEvents.versionsOf(facts, fact, through).firstEntry())
                        .anyMatch(newest -> newest != null && !newest.getValue());
    }

    /** Takes the events under old names, by the event that sets the same thing under the new one. */
    private void merge(Map<Event, List<Saved>> bySetting) {
        bySetting.forEach((setting, olds) -> {
            var newestBySpelling = new LinkedHashMap<Event, Saved>();
            olds.forEach(old -> newestBySpelling.merge(
                    settingOf(old.event()), old, (one, other) -> one.position() > other.position() ? one : other));
            boolean setUnderOld = newestBySpelling.values().stream().anyMatch(old -> isSetting(old.event()));
            for (var fact : factsOf(setting)) {
                var versions = StoredEvents.versionsOf(facts, fact, through);
                var newest = versions.firstEntry();
                olds.forEach(old -> versions.remove(old.position()));
                boolean setUnderNew =
                        !versions.isEmpty() && versions.firstEntry().getValue();
                if (newest != null && !newest.getValue() && (setUnderOld || setUnderNew)) {
                    facts.write(List.of(StoredEvents.at(fact, newest.getKey())));
                }
            }
        });
    }

    private List<FactStore.Fact> factsOf(Event setting) {
        var held = new ArrayList<FactStore.Fact>();
        ReferenceData.addFacts(keys, new Saved(1, setting), holds, held);
        return held;
    }

    private static Event newSettingOf(Saved old) {
        return OldNames.respell(settingOf(old.event()));
    }

    private static Event settingOf(Event event) {
        return switch (event) {
            case Event.Flagged flagged -> new Event.Flagged(flagged.subject(), flagged.flag(), false);
            case Event.Identifier given -> new Event.Identifier(given.customer(), given.identifier(), false);
            case Event.Payment _,
                    Event.Account _,
                    Event.HighRisk _,
                    Event.Numbered _,
                    Event.Setting _,
                    Event.Access _,
                    Event.Handling _,
                    Event.Upkeep _ -> event;
        };
    }

    private static boolean isSetting(Event event) {
        return (event instanceof Event.Flagged flagged && !flagged.remove())
                || (event instanceof Event.Identifier given && !given.remove());
    }
}
