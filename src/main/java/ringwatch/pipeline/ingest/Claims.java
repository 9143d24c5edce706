package ringwatch.pipeline.ingest;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import ringwatch.base.input.NumberingParser;
import ringwatch.base.model.Event;
import ringwatch.base.model.Match;
import ringwatch.base.model.Name;
import ringwatch.base.model.NameHolder;
import ringwatch.base.model.Numbering;

/** Knows who has the names that an {@link Inquiry} has looked up, and works out which of the free ones to claim. */
final class Claims {
    private final Map<Name, NameHolder> holders = new HashMap<>();

    private final boolean tellsSides;

    Claims(int format) {
        tellsSides = format >= 7;
    }

    void onFound(Name account, NameHolder holder) {
        holders.put(account, holder);
    }

    boolean areNeededBy(Ticket ticket) {
        return !newClaims(ticket).isEmpty() && refusalOf(ticket).isEmpty();
    }

    /** Its payer's claims come first, so that its payee cannot be another account with the payer's name. */
    Optional<Outcome> refusalOf(Ticket ticket) {
        var earlier = new ArrayList<Numbering>();
        for (var given : ticket.transfer.asRead().numberings()) {
            var ofPayer = new NameHolder(earlier.stream()
                    .filter(it -> it.account().equals(given.account()))
                    .toList());
            var holder = holderOf(given);
            boolean isRefused = holder.refuses(claimOf(ticket, given));
            if (isRefused || (!holder.accepts(given) && ofPayer.excludes(given))) {
                return Optional.of(new Outcome.NameTaken(
                        given.account().equals(ticket.transfer.payee()), isRefused ? holder : ofPayer, given));
            }
            earlier.add(given);
        }
        return Optional.empty();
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
            if (!areNeededBy(ticket)) {
                if (refusalOf(ticket).isEmpty() && !wantedIds.contains(transfer.id())) {
                    takenIds.putIfAbsent(transfer.id(), ticket.line);
                }
                continue;
            }
            var free = newClaims(ticket);
            boolean hasRival = transfer.asRead().numberings().stream()
                    .anyMatch(given -> wantedNames.getOrDefault(given.account(), Set.of()).stream()
                            .anyMatch(given::mayContradict));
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
            free.stream()
                    .map(Event.Numbered::numbering)
                    .forEach(given -> wantedNames
                            .computeIfAbsent(given.account(), _ -> new HashSet<>())
                            .add(given));
            if (wantedIds.add(transfer.id()) && !hasRival) {
                claims.addAll(free);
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

    private List<Event.Numbered> newClaims(Ticket ticket) {
        return ticket.transfer.asRead().numberings().stream()
                .distinct()
                .map(given ->
                        tellsSides ? claimOf(ticket, given) : new Event.Numbered(given, Event.Numbered.Verb.CLAIM))
                .filter(claim -> !holderOf(claim.numbering()).after(claim).equals(holderOf(claim.numbering())))
                .toList();
    }

    private Event.Numbered claimOf(Ticket ticket, Numbering given) {
        long places = ticket.transfer.asRead().numberings().stream()
                .filter(it ->
                        it.account().equals(given.account()) && !it.places().isEmpty())
                .distinct()
                .count();
        return new Event.Numbered(given, Event.Numbered.Verb.CLAIM, sideOf(ticket, given.account()), places == 1);
    }

    private Event.Numbered.Side sideOf(Ticket ticket, Name account) {
        var transfer = ticket.transfer;
        if (!tellsSides) {
            return Event.Numbered.Side.UNTOLD;
        } else if (account.equals(transfer.payer())) {
            return Event.Numbered.Side.PAYER;
        }
        boolean isOfBank = transfer.id().toString().startsWith(ticket.submission.sender.name + ":");
        return isOfBank
                        && !NumberingParser.bankOf(account.toString())
                                .equals(NumberingParser.bankOf(transfer.payer().toString()))
                ? Event.Numbered.Side.STRANGER
                : Event.Numbered.Side.PAYEE;
    }

    private NameHolder holderOf(Numbering given) {
        return Objects.requireNonNull(holders.get(given.account()));
    }
}
