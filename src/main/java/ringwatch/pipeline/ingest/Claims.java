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
                return Optional.of(
                        new Outcome.NameTaken(given.account().equals(transfer.payee()), holderOf(given), given));
            }
        }
        var free = freeNames(transfer);
        boolean sidesClash = free.size() == 2
                && free.getFirst().account().equals(free.getLast().account());
        return sidesClash
                ? Optional.of(new Outcome.NameTaken(true, new NameHolder(List.of(free.getFirst())), free.getLast()))
                : Optional.empty();
    }

    /**
     * Those of the tickets that no earlier line can keep from being saved. One whose fate hangs on an earlier claim is left
     * for a later round, so that no claims mean that all are settled.
     *
     * @param firstLine that of their inquiry
     * @param ofStoredIds what each ticket whose id is stored would get
     * @param onIdTaken gets each ticket that would need a claim, but has lost its id
     */
    List<Event> nextRound(
            List<Ticket> tickets,
            int firstLine,
            Map<Ticket, Outcome> ofStoredIds,
            BiConsumer<Ticket, Outcome> onIdTaken) {
        var claims = new LinkedHashSet<Event>();
        var takenIds = new HashMap<Name, Integer>();
        var wantedIds = new HashSet<Name>();
        var wantedNames = new HashMap<Name, Set<Numbering>>();
        for (var ticket : tickets) {
            var transfer = ticket.transfer;
            if (!areNeededBy(transfer)) {
                if (refusalOf(transfer).isEmpty() && !wantedIds.contains(transfer.id())) {
                    takenIds.putIfAbsent(transfer.id(), ticket.line);
                }
                continue;
            }
            var free = freeNames(transfer);
            boolean hasRival = free.stream()
                    .anyMatch(given -> !Set.of(given).containsAll(wantedNames.getOrDefault(given.account(), Set.of())));
            var loss = hasRival
                    ? Optional.<Outcome>empty()
                    : ofStoredIds.containsKey(ticket)
                            ? Optional.of(ofStoredIds.get(ticket)).filter(Claims::isLossOfId)
                            : ticket.submission
                                    .earlierLines()
                                    .firstUnder(transfer.id(), firstLine)
                                    .or(() -> Optional.ofNullable(takenIds.get(transfer.id())))
                                    .flatMap(line -> lossTo(line, ticket));
            if (loss.isPresent()) {
                onIdTaken.accept(ticket, loss.get());
                continue;
            }
            free.forEach(given -> wantedNames
                    .computeIfAbsent(given.account(), _ -> new HashSet<>())
                    .add(given));
            if (wantedIds.add(transfer.id()) && !hasRival) {
                free.forEach(given -> claims.add(new Event.Numbered(given, Event.Numbered.Verb.CLAIM)));
            }
        }
        return List.copyOf(claims);
    }

    private static boolean isLossOfId(Outcome outcome) {
        return outcome instanceof Outcome.Conflict || outcome instanceof Outcome.PossibleDuplicate;
    }

    /** Empty if the ticket is that line's resend. */
    private static Optional<Outcome> lossTo(int line, Ticket ticket) {
        var first = ticket.submission.transfers.get(line);
        var match = ticket.transfer.match(first).unlessDoubtful(ticket.transfer, first);
        if (match == Match.SAME || match == Match.PRESUMED) {
            return Optional.empty();
        }
        ticket.submission.losesIdTo(ticket.line, line);
        return Optional.of(match == Match.OTHER ? new Outcome.Conflict(false) : new Outcome.PossibleDuplicate());
    }

    private List<Numbering> freeNames(Transfer transfer) {
        return transfer.asRead().numberings().stream()
                .filter(given -> !holderOf(given).has(given))
                .distinct()
                .toList();
    }

    private NameHolder holderOf(Numbering given) {
        return Objects.requireNonNull(holders.get(given.account()));
    }
}
