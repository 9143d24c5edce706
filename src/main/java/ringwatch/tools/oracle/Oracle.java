package ringwatch.tools.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Invariant;
import ringwatch.base.model.Name;
import ringwatch.base.model.Policy;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;
import ringwatch.base.model.Twin;

/**
 * Says what the decision on a saved transfer must be, and whether an alert's evidence is sound. Any number of threads
 * may ask at once, while none adds.
 */
public final class Oracle {
    private record Entry(Leg leg, Transfer transfer, Policy policy) {
        Strength strength() {
            return new Strength(leg, policy.rules(), policy.settlementsStand());
        }
    }

    private final Map<Name, Account> accounts = new HashMap<>();
    /** An id has a further leg for each time that it was forgotten and used again. */
    private final Map<Name, Versioned<Leg>> legs = new HashMap<>();

    private final Map<Long, Entry> entries = new HashMap<>();
    private final Customers customers = new Customers();
    private final Mules mules = new Mules(customers);
    private final Reports reports = new Reports();
    private Policy policy;
    private long lastPosition;

    /** Begins with strict rules. */
    public Oracle() {
        this(Rules.DEFAULT);
    }

    public Oracle(Rules first) {
        this(new Policy(first, List.of(), Cutoff.NONE, true));
    }

    public Oracle(Policy first) {
        policy = first;
    }

    /** The events that follow are of this format. */
    public void reach(int format) {
        policy = policy.inFormat(format);
    }

    /** Takes the events in the order of their positions, with their stamps, and without the void ones. */
    public void add(Saved saved) {
        long position = saved.position();
        Invariant.check(position > lastPosition, "positions rise", position);
        lastPosition = position;
        policy = policy.after(saved);
        switch (saved.event()) {
            case Event.Payment payment -> add(position, payment);
            case Event.Account row -> add(position, row);
            case Event.Identifier identifier -> add(position, identifier);
            case Event.Flagged flagged -> add(position, flagged);
            case Event.Acted(var action) -> add(position, action);
            case Event.OutcomeTold(var outcome) ->
                entry(outcome.transferPosition()).leg.conclude(position, outcome);
            case Event.HighRisk _,
                    Event.Requested _,
                    Event.Answered _,
                    Event.FileImported _,
                    Event.BackupBegan _,
                    Event.Operated _,
                    Event.MemberChanged _,
                    Event.RulesChanged _,
                    Event.TokenGranted _,
                    Event.TokenRevoked _,
                    Event.TokenEnabled _,
                    Event.ProviderChanged _,
                    Event.SignedIn _,
                    Event.SignedOut _,
                    Event.Condition _,
                    Event.ImportBegan _,
                    Event.ImportEnded _,
                    Event.Numbered _,
                    Event.Traced _,
                    Event.RetentionChanged _,
                    Event.Forgot _ -> {}
        }
    }

    /** Every reason that holds for the transfer at a position, strong or weak, in the order of a row. */
    public List<Reason> reasons(long position) {
        var entry = entry(position);
        var reasons = new ArrayList<Reason>();
        if (new Rings(entry.leg, entry.policy.rules()).exist()) {
            reasons.add(Reason.RING);
        }
        if (entry.leg.payee.isMule(position)) {
            reasons.add(Reason.MULE);
        }
        if (mules.isNear(entry.leg, (_, _) -> true)) {
            reasons.add(Reason.NEAR_MULE);
        }
        if (paysHighRisk(entry) && new Flows(entry.leg, entry.policy.rules()).exist(_ -> true)) {
            reasons.add(Reason.HIGH_RISK_FLOW);
        }
        if (checks(entry, Reason.FROM_MULE) && entry.leg.payer.isMule(position)) {
            reasons.add(Reason.FROM_MULE);
        }
        if (checks(entry, Reason.REPORTED) && reports.areEnough(entry.leg, _ -> true)) {
            reasons.add(Reason.REPORTED);
        }
        if (passes(entry).all().findAny().isPresent()) {
            reasons.add(Reason.PASS_THROUGH);
        }
        return List.copyOf(reasons);
    }

    /** What a {@code pass_through} at a position must cite, if there is one. Any fitting span would prove it. */
    public Optional<List<Name>> earliestPass(long position) {
        var entry = entry(position);
        boolean citesStrong = entry.policy.rules().graded() && isStrong(position, Reason.PASS_THROUGH);
        return (citesStrong ? passes(entry).strong() : passes(entry).all())
                .findFirst()
                .map(legs -> legs.stream().map(leg -> leg.id).toList());
    }

    /** Those by which the transfer at a position is judged. */
    public Rules rulesAt(long position) {
        return entry(position).policy.rules();
    }

    /** Takes a reason that holds for the transfer at a position. */
    public boolean isStrong(long position, Reason reason) {
        var entry = entry(position);
        var rules = entry.policy.rules();
        if (!rules.graded()) {
            return true;
        }
        if (rules.isBelowFloor(reason, entry.transfer)) {
            return false;
        }
        return switch (reason) {
            case RING -> new Rings(entry.leg, rules).existStrong(entry.strength());
            case NEAR_MULE -> mules.isNear(entry.leg, entry.strength()::isStrongPath);
            case HIGH_RISK_FLOW -> new Flows(entry.leg, rules).exist(entry.strength()::isStrongChain);
            case PASS_THROUGH -> passes(entry).strong().findAny().isPresent();
            case MULE, TIMEOUT, REPORT, FROM_MULE, REPORTED -> true;
        };
    }

    /**
     * What is wrong with evidence for the transfer at a position. Sound evidence proves that its reason holds, has the right
     * strength, and is strong itself if its finding is.
     */
    public Optional<String> fault(long position, Evidence evidence) {
        var entry = entry(position);
        var cited = new ArrayList<Leg>();
        for (var id : evidence.transfers()) {
            var leg = legAt(id, position).orElse(null);
            if (leg == null) {
                return Optional.of("it cites " + id + ", which is not saved at or below position " + position);
            } else if (!entry.leg.sees(leg)) {
                return Optional.of("it cites " + id + ", which had left the graph");
            }
            cited.add(leg);
        }
        long highest = cited.stream().mapToLong(leg -> leg.position).max().orElse(0);
        var fault = switch (evidence.kind()) {
            case RING -> ringFault(entry, cited, evidence);
            case HIGH_RISK_FLOW -> flowFault(entry, cited, evidence);
            case MULE, NEAR_MULE -> muleFault(entry.leg, cited, evidence);
            case PASS_THROUGH -> passFault(entry, cited, evidence);
            case FROM_MULE -> fromMuleFault(entry, cited, evidence);
            case REPORTED -> reportedFault(entry, cited, evidence);
            case REPORT -> Optional.of("no check raises a report");
            case TIMEOUT -> Optional.of("a timeout raises no alert");
        };
        return fault.or(() -> unless(evidence.highestPosition() == highest, "its highest position is " + highest))
                .or(() -> unless(
                        evidence.weak() != isStrong(position, evidence.kind()),
                        "its finding is not " + evidence.strength()))
                .or(() -> unless(
                        !mustBeStrong(entry, evidence) || isStrongItself(entry, cited, evidence),
                        "what it cites is weak"));
    }

    private static boolean mustBeStrong(Entry entry, Evidence evidence) {
        return entry.policy.rules().graded() && !evidence.weak();
    }

    private boolean isStrongItself(Entry entry, List<Leg> cited, Evidence evidence) {
        var strength = entry.strength();
        return switch (evidence.kind()) {
            case RING -> strength.isStrongRing(cited);
            case NEAR_MULE ->
                mules.readings(path(evidence), cited, evidence.links(), entry.leg.position)
                        .anyMatch(steps -> strength.isStrongPath(path(evidence), steps));
            case HIGH_RISK_FLOW ->
                cited.stream().noneMatch(strength::isUndone)
                        && strength.isStrongChain(
                                cited.subList(cited.size() - strength.rules().flowMinLegs(), cited.size()));
            case PASS_THROUGH -> passes(entry).strong().anyMatch(cited::containsAll);
            case MULE, TIMEOUT, REPORT, FROM_MULE, REPORTED -> true;
        };
    }

    private List<Account> path(Evidence evidence) {
        return evidence.accounts().stream()
                .map(accounts::get)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    private static Optional<String> ringFault(Entry entry, List<Leg> cited, Evidence evidence) {
        return unless(
                        new Rings(entry.leg, entry.policy.rules()).isRing(cited),
                        "its legs are no ring through the transfer")
                .or(() -> unless(evidence.accounts().equals(payers(cited).toList()), "its accounts are not the payers"))
                .or(() -> unless(evidence.links().isEmpty(), "a ring has no links"));
    }

    private static Optional<String> flowFault(Entry entry, List<Leg> cited, Evidence evidence) {
        var flows = new Flows(entry.leg, entry.policy.rules());
        var path = Stream.concat(payers(cited), Stream.of(entry.leg.payee.name)).toList();
        return unless(paysHighRisk(entry), "the payee is in no high-risk country")
                .or(() -> unless(flows.isChain(cited), "its legs are no chain that ends in the transfer"))
                .or(() -> unless(cited.size() >= flows.rules().flowMinLegs(), "its chain is too short"))
                .or(() -> flows.extensions(cited)
                        .filter(longer -> !(mustBeStrong(entry, evidence)
                                && entry.strength().isUndone(longer.getFirst())))
                        .findFirst()
                        .map(longer -> "its chain goes back to " + longer.getFirst().id))
                .or(() -> unless(evidence.accounts().equals(path), "its accounts are not the chain's"))
                .or(() -> unless(evidence.links().isEmpty(), "a chain has no links"));
    }

    private static Optional<String> passFault(Entry entry, List<Leg> cited, Evidence evidence) {
        var ends = List.of(entry.leg.payer.name, entry.leg.payee.name);
        var inOrder = cited.stream().distinct().sorted(Passes.IN_TIME).toList();
        return unless(passes(entry).all().anyMatch(cited::containsAll), "it cites no span that passes money on")
                .or(() -> unless(cited.equals(inOrder), "its transfers are not in time order"))
                .or(() -> unless(evidence.accounts().equals(ends), "its accounts are not the payer and the payee"))
                .or(() -> unless(evidence.links().isEmpty(), "a span has no links"));
    }

    private static Passes passes(Entry entry) {
        return new Passes(entry.strength(), paysHighRisk(entry));
    }

    private Optional<String> muleFault(Leg subject, List<Leg> cited, Evidence evidence) {
        long position = subject.position;
        var path = path(evidence);
        boolean near = evidence.kind() == Reason.NEAR_MULE;
        boolean sized = near ? path.size() == 2 || path.size() == 3 : path.size() == 1;
        return unless(path.size() == evidence.accounts().size(), "an account is unknown or repeated")
                .or(() -> unless(sized, "it has the wrong number of steps"))
                .or(() -> unless(path.getFirst().equals(subject.payee), "it does not start at the payee"))
                .or(() -> unless(path.getLast().isMule(position), "it does not end at a mule"))
                .or(() -> unless(!near || !subject.payee.isMule(position), "the payee is a mule itself"))
                .or(() -> unless(
                        path.stream().limit(path.size() - 1L).noneMatch(account -> account.isExempt(position)),
                        "it leads through an exempt account"))
                .or(() -> unless(
                        mules.readings(path, cited, evidence.links(), position)
                                .findAny()
                                .isPresent(),
                        "its transfers and links do not make its steps"));
    }

    private static Optional<String> fromMuleFault(Entry entry, List<Leg> cited, Evidence evidence) {
        var paid = entry.leg;
        var path = Stream.of(paid.payee.name, paid.payer.name).distinct().toList();
        return unless(checks(entry, Reason.FROM_MULE), "its reason is off")
                .or(() -> unless(paid.payer.isMule(paid.position), "the payer is no mule"))
                .or(() ->
                        unless(evidence.accounts().equals(path), "its accounts do not run from the payee to the payer"))
                .or(() -> unless(
                        cited.equals(path.size() == 2 ? List.of(paid) : List.of())
                                && evidence.links().isEmpty(),
                        "its step is not the transfer"));
    }

    /** A report outlasts its transfer, which is then not cited. */
    private Optional<String> reportedFault(Entry entry, List<Leg> cited, Evidence evidence) {
        long forgotten = entry.policy.cutoff().edges();
        return unless(checks(entry, Reason.REPORTED), "its reason is off")
                .or(() -> unless(
                        cited.stream().allMatch(leg -> reports.hasStanding(entry.leg, leg)),
                        "it cites a transfer with no report that stands against the payee"))
                .or(() -> unless(
                        reports.areEnough(
                                entry.leg,
                                at -> at <= forgotten || cited.stream().anyMatch(leg -> leg.position == at)),
                        "the reports that it cites are not enough"))
                .or(() -> unless(
                        evidence.accounts().equals(List.of(entry.leg.payee.name))
                                && evidence.links().isEmpty(),
                        "it names more than the payee"));
    }

    private static boolean checks(Entry entry, Reason reason) {
        return entry.policy.rules().checks(reason, entry.transfer.id());
    }

    private static boolean paysHighRisk(Entry entry) {
        var payee = entry.leg.payee;
        return Stream.of(
                        Optional.ofNullable(entry.transfer.payeeCountry()),
                        payee.row.at(entry.leg.position).map(Event.Account::country),
                        Flows.ibanCountry(payee.name.toString()))
                .flatMap(Optional::stream)
                .anyMatch(entry.policy.highRiskCountries()::contains);
    }

    private void add(long position, Event.Payment payment) {
        var transfer = payment.transfer();
        var payer = account(transfer.payer());
        var payee = account(transfer.payee());
        var leg = new Leg(
                new Twin(transfer, payment instanceof Event.History),
                position,
                policy.cutoff().edges(),
                payer,
                payee);
        Invariant.check(
                legAt(transfer.id(), position)
                        .filter(last -> last.position > policy.cutoff().records())
                        .isEmpty(),
                "an id has one transfer",
                position);
        legs.computeIfAbsent(transfer.id(), _ -> new Versioned<>()).set(position, leg);
        entries.put(position, new Entry(leg, transfer, policy));
        if (transfer.isLeg()) {
            payer.paid.add(leg);
            payee.received.add(leg);
            mules.onLeg(leg);
        }
    }

    private void add(long position, Event.Identifier identifier) {
        customers.add(position, identifier);
        mules.onLinksChanged();
    }

    private void add(long position, Event.Account row) {
        var account = account(row.account());
        account.row.set(position, row);
        if (row.customer() != null) {
            customers.addOwner(row.customer(), account);
            mules.onLinksChanged();
        }
    }

    private void add(long position, Event.Flagged flagged) {
        switch (flagged.flag()) {
            case MULE -> {
                account(flagged.subject()).mule.set(position, !flagged.remove());
                mules.onFlagged(account(flagged.subject()));
            }
            case EXEMPT_ACCOUNT -> account(flagged.subject()).exempt.set(position, !flagged.remove());
            case TRUSTED -> account(flagged.subject()).trusted.set(position, !flagged.remove());
            case EXEMPT_IDENTIFIER -> customers.exempt(position, flagged.subject(), !flagged.remove());
        }
    }

    private void add(long position, Action action) {
        reports.add(position, action);
        if (action.verb().resolvesTransfer()) {
            legAt(action.subject(), action.transferPosition() == 0 ? position : action.transferPosition())
                    .ifPresent(leg -> leg.resolve(position, action.verb() == Action.Verb.REJECT));
        }
    }

    private Optional<Leg> legAt(Name id, long position) {
        return Optional.ofNullable(legs.get(id)).flatMap(uses -> uses.at(position));
    }

    private Account account(Name name) {
        return accounts.computeIfAbsent(name, Account::new);
    }

    private Entry entry(long position) {
        var entry = entries.get(position);
        if (entry == null) {
            throw new IllegalArgumentException("No transfer is at position " + position);
        }
        return entry;
    }

    private static Stream<Name> payers(List<Leg> legs) {
        return legs.stream().map(leg -> leg.payer.name);
    }

    private static Optional<String> unless(boolean holds, String fault) {
        return holds ? Optional.empty() : Optional.of(fault);
    }
}
