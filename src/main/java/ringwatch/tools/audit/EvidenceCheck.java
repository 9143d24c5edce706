package ringwatch.tools.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import ringwatch.base.input.Accounts;
import ringwatch.base.input.OldNames;
import ringwatch.base.model.Effect;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;

/** Looks up the transfers that an alert cites, and has the oracle judge whether they prove it. */
public final class EvidenceCheck {
    private static final String CUSTOMER_LINK = "customer:";
    private static final String SOME_COUNTRY = "XX";

    private final Records records;
    private final Rules rules;
    private final boolean forgets;
    private final AtomicInteger unchecked = new AtomicInteger();
    private final Function<ShownAlert, List<Event>> referenceData;
    private final Function<ShownAlert, Optional<List<Event>>> activity;

    private EvidenceCheck(
            Records records,
            Rules rules,
            Function<ShownAlert, List<Event>> referenceData,
            Function<ShownAlert, Optional<List<Event>>> activity) {
        this.records = records;
        this.rules = rules;
        this.forgets = Forgotten.now(records).any();
        this.referenceData = referenceData;
        this.activity = activity;
    }

    /**
     * For alerts raised since the reference data and the rules last changed: these are looked up too.
     *
     * @param activity the further transfers that make an alert's accounts busy, where those are known
     */
    public static EvidenceCheck ofRecentAlerts(
            Records records,
            Rules rules,
            List<Event> highRiskCountries,
            Function<ShownAlert, Optional<List<Event>>> activity) {
        return new EvidenceCheck(
                records,
                rules,
                alert -> Stream.concat(
                                highRiskCountries.stream(),
                                alert.accounts().stream().flatMap(account -> records.account(account).stream()))
                        .toList(),
                activity);
    }

    /**
     * For alerts of any age. The API shows only the present flags, links and rules, so the alert is believed about
     * those, and held to the rules that allow the most.
     */
    static EvidenceCheck ofAnyAlert(Records records) {
        var widest = Rules.DEFAULT
                .with(Rules.Field.PASS_MIN, 1)
                .with(Rules.Field.PASS_WINDOW, Transfer.MAX_TIME_MICROS)
                .with(Reason.FROM_MULE, Effect.HOLD)
                .with(Reason.PASS_THROUGH, Effect.REVIEW);
        return new EvidenceCheck(records, widest, EvidenceCheck::claimedBy, _ -> Optional.empty());
    }

    public Optional<String> fault(ShownAlert alert) {
        return fault(alert, OldNames::account)
                .flatMap(_ -> fault(
                        alert, old -> OldNames.account(Accounts.formerName(old).orElse(old))));
    }

    private Optional<String> fault(ShownAlert alert, UnaryOperator<Name> stored) {
        var respelt = respelt(alert, stored);
        if (Set.copyOf(respelt.accounts()).size() < Set.copyOf(alert.accounts()).size()) {
            unchecked.incrementAndGet();
            return Optional.empty();
        }
        return cause(respelt).map(cause -> "alert " + alert.id() + ": " + cause);
    }

    /**
     * How many alerts could not be judged: they cite a transfer that may have outlived the retention, or run through two
     * spellings that are one account today.
     */
    public int unchecked() {
        return unchecked.get();
    }

    /** An alert of release 0.1.0 keeps its accounts' names, while its transfers have those of the release that upgraded it. */
    private static ShownAlert respelt(ShownAlert alert, UnaryOperator<Name> stored) {
        return new ShownAlert(
                alert.id(),
                alert.kind(),
                alert.transfer(),
                alert.transfers(),
                alert.accounts().stream().map(stored).toList(),
                alert.links(),
                alert.weak(),
                alert.caseId(),
                alert.announcedThrough());
    }

    private Optional<String> cause(ShownAlert alert) {
        var saved = new ArrayList<Saved>();
        long position = 0;
        long highestCited = 0;
        for (var id : Stream.concat(Stream.of(alert.transfer()), alert.transfers().stream())
                .distinct()
                .toList()) {
            var found = records.transfer(id).orElse(null);
            if (forgets && (found == null || found.position() > alert.announcedThrough())) {
                unchecked.incrementAndGet();
                return Optional.empty();
            }
            if (found == null) {
                return Optional.of("transfer " + id + " is not saved");
            }
            if (found.position() > alert.announcedThrough()) {
                return Optional.of("transfer " + id + " lies above announced_through");
            }
            if (saved.stream().anyMatch(other -> other.position() == found.position())) {
                return Optional.of("transfer " + id + " shares its position with another");
            }
            saved.add(found);
            position = id.equals(alert.transfer()) ? found.position() : position;
            highestCited = Math.max(highestCited, alert.transfers().contains(id) ? found.position() : 0);
        }
        if (alert.kind() == Reason.REPORTED) {
            return reportedFault(alert, saved.getFirst(), saved.subList(1, saved.size()));
        }
        // Without their activity no account is busy, so an excerpt can show that evidence is not strong, but never that
        // it is weak.
        var known = activity.apply(alert);
        var judgedBy = alert.weak() && known.isEmpty() ? rules.with(Rules.Field.POLICY, 0) : rules;
        var background = new ArrayList<>(referenceData.apply(alert));
        known.ifPresent(background::addAll);
        return new Excerpt(judgedBy, background, saved).fault(position, alert, highestCited);
    }

    /** The API does not show who was a bank, nor what stood at the time. So the alert is believed that the reports were enough. */
    private Optional<String> reportedFault(ShownAlert alert, Saved judged, List<Saved> cited) {
        if (!alert.accounts().equals(List.of(payeeOf(judged))) || (cited.isEmpty() && !records.forgetsEdges())) {
            return Optional.of("it does not name the payee, and a reported payment");
        }
        return cited.stream()
                .filter(other ->
                        other.position() > judged.position() || !payeeOf(other).equals(payeeOf(judged)))
                .findFirst()
                .map(other -> "the transfer at " + other.position() + " is no earlier payment to its payee");
    }

    private static Name payeeOf(Saved saved) {
        return ((Event.Payment) saved.event()).transfer().payee();
    }

    private static List<Event> claimedBy(ShownAlert alert) {
        if (alert.kind() == Reason.RING
                || alert.kind() == Reason.PASS_THROUGH
                || alert.accounts().isEmpty()) {
            return List.of();
        }
        var last = alert.accounts().getLast();
        if (alert.kind() == Reason.HIGH_RISK_FLOW) {
            return List.of(new Event.HighRisk(SOME_COUNTRY, false), new Event.Account(last, null, null, SOME_COUNTRY));
        }
        var customer = Name.of(alert.links().stream()
                .filter(link -> link.startsWith(CUSTOMER_LINK))
                .map(link -> link.substring(CUSTOMER_LINK.length()))
                .findFirst()
                .orElse("someone"));
        var events = new ArrayList<Event>(List.of(new Event.Flagged(last, Flag.MULE, false)));
        alert.accounts().forEach(account -> events.add(new Event.Account(account, customer, null, null)));
        alert.links().forEach(link -> events.add(new Event.Identifier(customer, Name.of(link), false)));
        return events;
    }
}
