package ringwatch.pipeline.ingest;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import ringwatch.base.model.Event;
import ringwatch.base.model.Match;
import ringwatch.base.model.Name;
import ringwatch.base.model.NameHolder;
import ringwatch.base.model.Numbering;
import ringwatch.base.model.Transfer;

/** Knows who has the names that an {@link Inquiry} has looked up, and works out which of the free ones to claim. */
final class Claims {
    private final Map<Name, NameHolder> holders = new HashMap<>();

    void onFound(Name account, NameHolder holder) {
        holders.put(account, holder);
    }

    boolean areNeededBy(Transfer transfer) {
        return !freeNames(transfer).isEmpty() && refusalOf(transfer).isEmpty();
    }

    Optional<Outcome> refusalOf(Transfer transfer) {
        for (var given : transfer.asRead().numberings()) {
            if (holderOf(given).excludes(given)) {
                return Optional.of(new Outcome.NameTaken(given.account().equals(transfer.payee()), holderOf(given), given));
            }
        }
        var free = freeNames(transfer);
        boolean sidesClash = free.size() == 2 && free.getFirst().account().equals(free.getLast().account());
        return sidesClash
                ? Optional.of(new Outcome.NameTaken(true, new NameHolder(List.of(free.getFirst())), free.getLast()))
                : Optional.empty();
    }

    /**
     * Those of the tickets that no earlier line can keep from being saved. One whose fate hangs on an earlier claim is left
     * for a later round, so that no claims mean that all are settled.
     *
     * @param storedIds a ticket that has one of these is a resend
     * @param firstUnder the line before all the tickets that takes an id
     * @param onIdTaken gets each ticket that would need a claim, but has lost its id
     */
    List<Event> nextRound(List<Ticket> tickets, Set<Name> storedIds, Function<Name, Optional<Transfer>> firstUnder, BiConsumer<Ticket, Outcome> onIdTaken) {
        var claims = new LinkedHashSet<Event>();
        var takenIds = new HashMap<Name, Transfer>();
        var wantedIds = new HashSet<Name>();
        var wantedNames = new HashMap<Name, Set<Numbering>>();
        for (var ticket : tickets) {
            var transfer = ticket.transfer;
            if (!areNeededBy(transfer)) {
                if (refusalOf(transfer).isEmpty() && !wantedIds.contains(transfer.id())) {
                    takenIds.putIfAbsent(transfer.id(), transfer);
                }
                continue;
            }
            var first = firstUnder.apply(transfer.id()).orElse(takenIds.get(transfer.id()));
            var match = first == null || storedIds.contains(transfer.id()) ? Match.SAME : transfer.match(first);
            if (match == Match.OTHER || match == Match.UNSURE) {
                onIdTaken.accept(ticket, match == Match.OTHER ? new Outcome.Conflict(false) : new Outcome.PossibleDuplicate());
                continue;
            }
            boolean isUnrivalled = wantedIds.add(transfer.id());
            var free = freeNames(transfer);
            for (var given : free) {
                var rivals = wantedNames.computeIfAbsent(given.account(), _ -> new HashSet<>());
                rivals.add(given);
                isUnrivalled &= rivals.size() == 1;
            }
            if (isUnrivalled) {
                free.forEach(given -> claims.add(new Event.Numbered(given, Event.Numbered.Verb.CLAIM)));
            }
        }
        return List.copyOf(claims);
    }

    private List<Numbering> freeNames(Transfer transfer) {
        return transfer.asRead().numberings().stream().filter(given -> !holderOf(given).has(given)).distinct().toList();
    }

    private NameHolder holderOf(Numbering given) {
        return Objects.requireNonNull(holders.get(given.account()));
    }
}
