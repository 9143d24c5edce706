package ringwatch.serve.casework;

import static ringwatch.serve.casework.Sentence.count;
import static ringwatch.serve.casework.Sentence.money;
import static ringwatch.serve.casework.Sentence.span;

import java.util.Currency;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Name;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.pipeline.sink.OutcomeSink;

/** Says in one plain sentence why a finding is strong or weak. */
public final class StrengthSentence {
    private final CaseFile.Exhibit exhibit;
    private final Evidence evidence;
    private final Rules rules;
    private final Currency currency;

    private StrengthSentence(CaseFile.Exhibit exhibit, Currency currency) {
        this.exhibit = exhibit;
        this.evidence = exhibit.alert().evidence();
        this.rules = exhibit.grading().rules();
        this.currency = currency;
    }

    public static String of(CaseFile.Exhibit exhibit, Currency currency) {
        var sentence = new StrengthSentence(exhibit, currency);
        return sentence.evidence.weak()
                ? "Weak, because " + sentence.weakness() + "."
                : "Strong, because " + sentence.strength() + ".";
    }

    private String strength() {
        if (evidence.kind() != Reason.MULE && evidence.kind() != Reason.REPORT && !rules.graded()) {
            return "the policy was strict, which makes every finding so";
        }
        var others = count(rules.busyLimit(), "other transfer");
        return switch (evidence.kind()) {
            case MULE -> "a payment to a flagged mule always is";
            case RING ->
                "at most one of its accounts had more than %s of half that size or more between its two legs, and then those are within an hour"
                        .formatted(others);
            case HIGH_RISK_FLOW ->
                "its last %d legs are within %s of this transfer, and no account between them had more than %s of half that size or more within %s"
                        .formatted(rules.flowMinLegs(), span(recentMicros()), others, span(rules.busyWindowMicros()));
            case NEAR_MULE -> strengthOfPath(others);
            case REPORT -> "a report of fraud always is";
            case TIMEOUT -> throw new IllegalStateException("A timeout raises no alert");
        };
    }

    private String strengthOfPath(String others) {
        var link = "a shared customer, or an identifier that at most " + Rules.MAX_HOLDERS + " customers hold";
        var transfer = "a transfer within %s of this one, whose accounts, the mule apart, had at most %s within %s"
                .formatted(span(recentMicros()), others, span(rules.busyWindowMicros()));
        if (carriesMuleMoney()) {
            return "at least %s went from the mule to the payee, and no account that got it was busy with such sums before"
                    .formatted(money(rules.muleMoneyMinor(), currency));
        } else if (!exhibit.isWhole()) {
            return "of a path whose transfers are no longer all kept";
        } else if (evidence.transfers().isEmpty() || evidence.links().isEmpty()) {
            return "each step is " + (evidence.links().isEmpty() ? transfer : link);
        }
        return "one step is " + link + ", and the other " + transfer;
    }

    /** The accounts run from the payee to the mule. */
    private boolean carriesMuleMoney() {
        var accounts = evidence.accounts();
        return rules.muleMoneyMinor() != Rules.NO_AMOUNT
                && IntStream.range(1, accounts.size())
                        .allMatch(i -> exhibit.legs().stream()
                                .map(TransferFile::transfer)
                                .anyMatch(step -> step.payer().equals(accounts.get(i))
                                        && step.payee().equals(accounts.get(i - 1))
                                        && step.amountMinor() >= rules.muleMoneyMinor()));
    }

    private String weakness() {
        if (exhibit.alert().amountMinor() < rules.strongMinAmountMinor()) {
            return "the transfer is below %s, the least that the rules stop"
                    .formatted(money(rules.strongMinAmountMinor(), currency));
        }
        return rejectedLeg()
                .or(this::undoneLeg)
                .or(this::busyAccounts)
                .or(this::distantLeg)
                .or(this::widelyHeldIdentifier)
                .orElse("no strong evidence was found, for a cause that the records no longer show");
    }

    private Optional<String> rejectedLeg() {
        return exhibit.gradedLegs(rules).stream()
                .filter(leg -> leg.outcomes().entries().stream()
                        .allMatch(told -> told.position() > exhibit.alert().position()))
                .flatMap(leg -> leg.history().resolution().stream())
                .filter(entry -> entry.action().verb() == Action.Verb.REJECT
                        && entry.position() < exhibit.alert().position())
                .findFirst()
                .map(entry -> "the transfer " + entry.action().subject() + " had been rejected, and so moved no money");
    }

    private Optional<String> undoneLeg() {
        return exhibit.gradedLegs(rules).stream()
                .flatMap(leg -> leg.outcomes().undoing().stream())
                .filter(told -> told.position() < exhibit.alert().position())
                .map(OutcomeSink.Told::outcome)
                .findFirst()
                .map(outcome -> "the transfer " + outcome.transfer() + " had been "
                        + (outcome.kind() == PaymentOutcome.Kind.REJECTED
                                ? "rejected, and so moved no money"
                                : "returned in full"));
    }

    private Optional<String> busyAccounts() {
        var busy = exhibit.grading().busy();
        if (!Gradings.busyAccountsExplain(exhibit)) {
            return Optional.empty();
        }
        var size = evidence.kind() == Reason.NEAR_MULE ? "" : " of half that size or more";
        var between = "between its two legs" + (busy.size() == 1 ? ", which are over an hour apart" : "");
        var when = evidence.kind() == Reason.RING ? between : "within " + span(rules.busyWindowMicros());
        return Optional.of("%s %s more than %s%s %s, so this may be chance"
                .formatted(
                        listed(busy),
                        busy.size() == 1 ? "had" : "each had",
                        count(rules.busyLimit(), "other transfer"),
                        size,
                        when));
    }

    private Optional<String> distantLeg() {
        long now = exhibit.subject().transfer().timeMicros();
        return exhibit.gradedLegs(rules).stream()
                .map(TransferFile::transfer)
                .filter(leg -> evidence.kind() != Reason.RING && Math.abs(leg.timeMicros() - now) > recentMicros())
                .findFirst()
                .map(leg -> "the transfer %s was made more than %s %s this one"
                        .formatted(leg.id(), span(recentMicros()), leg.timeMicros() < now ? "before" : "after"));
    }

    private Optional<String> widelyHeldIdentifier() {
        return exhibit.grading().widelyHeld().stream()
                .findFirst()
                .map(identifier -> "more than " + Rules.MAX_HOLDERS + " customers shared " + identifier);
    }

    /** Only a transfer in the period can be recent. */
    private long recentMicros() {
        return Math.min(rules.recentWindowMicros(), rules.busyWindowMicros());
    }

    private static String listed(List<Name> names) {
        var texts = names.stream().map(Name::toString).toList();
        return texts.size() == 1
                ? texts.getFirst()
                : String.join(", ", texts.subList(0, texts.size() - 1)) + " and " + texts.getLast();
    }
}
