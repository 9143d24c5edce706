package ringwatch.serve.casework;

import static ringwatch.serve.casework.Sentence.count;
import static ringwatch.serve.casework.Sentence.money;
import static ringwatch.serve.casework.Sentence.span;

import java.util.Currency;
import java.util.List;
import java.util.Optional;
import ringwatch.base.model.Action;
import ringwatch.base.model.Name;
import ringwatch.base.model.Rules;

/** Says in one plain sentence why a finding is strong or weak. */
public final class StrengthSentence {
    private final CaseFile.Exhibit exhibit;
    private final Explanation.Graded graded;
    private final Rules rules;

    private StrengthSentence(CaseFile.Exhibit exhibit, Explanation.Graded graded) {
        this.exhibit = exhibit;
        this.graded = graded;
        this.rules = exhibit.grading().rules();
    }

    public static String of(CaseFile.Exhibit exhibit, Currency currency) {
        var sentence = ofFinding(exhibit, currency);
        return exhibit.alert().watched()
                ? sentence + " The rules only watched this reason, so it stopped nothing."
                : sentence;
    }

    private static String ofFinding(CaseFile.Exhibit exhibit, Currency currency) {
        var explanation = Explanation.of(exhibit);
        var rules = exhibit.grading().rules();
        var alert = exhibit.alert();
        long floor = rules.floorMinor(alert.evidence().kind(), alert.transfer());
        if (alert.evidence().weak() && alert.amountMinor() < floor) {
            return "Weak, because the transfer is below %s, the least that the rules stop."
                    .formatted(money(floor, currency));
        } else if (explanation instanceof Explanation.Graded graded) {
            if (exhibit.alert().evidence().weak()) {
                return "Weak, because " + new StrengthSentence(exhibit, graded).weakness() + ".";
            } else if (!rules.graded()) {
                return "Strong, because the policy was strict, which makes every finding so.";
            }
        }
        return "Strong, because " + explanation.strength(exhibit, rules, currency) + ".";
    }

    private String weakness() {
        if (exhibit.grading().isAllTrusted()) {
            return "all the ring's accounts were trusted";
        }
        return rejectedLeg()
                .or(this::undoneLeg)
                .or(this::busyAccounts)
                .or(this::distantLeg)
                .or(this::widelyHeldIdentifier)
                .orElse(graded.lack(rules));
    }

    private Optional<String> rejectedLeg() {
        return graded.gradedLegs(exhibit, rules).stream()
                .filter(leg -> leg.outcomes()
                        .before(exhibit.alert().position())
                        .standingKind()
                        .isEmpty())
                .flatMap(leg -> leg.history().resolution().stream())
                .filter(entry -> entry.action().verb() == Action.Verb.REJECT
                        && entry.position() < exhibit.alert().position())
                .findFirst()
                .map(entry -> "the transfer " + entry.action().subject() + " had been rejected, and so moved no money");
    }

    private Optional<String> undoneLeg() {
        return graded.gradedLegs(exhibit, rules).stream()
                .map(leg -> leg.with(leg.outcomes().before(exhibit.alert().position())))
                .filter(leg -> leg.outcomes().tally().undoes(leg.transfer().amountMinor()))
                .findFirst()
                .map(leg -> "the transfer " + leg.transfer().id() + " had been "
                        + (leg.outcomes().tally().isRejected()
                                ? "rejected, and so moved no money"
                                : "returned in full"));
    }

    private Optional<String> busyAccounts() {
        var busy = exhibit.grading().busy();
        return busy.isEmpty()
                ? Optional.empty()
                : graded.busyWith(exhibit, rules)
                        .map(counted -> "%s %s more than %s%s, so this may be chance"
                                .formatted(
                                        listed(busy),
                                        busy.size() == 1 ? "had" : "each had",
                                        count(rules.busyLimit(), "other transfer"),
                                        counted));
    }

    private Optional<String> distantLeg() {
        long now = exhibit.subject().transfer().timeMicros();
        return graded.gradedLegs(exhibit, rules).stream()
                .map(TransferFile::transfer)
                .filter(leg -> graded.needsRecentLegs() && Math.abs(leg.timeMicros() - now) > recentMicros(rules))
                .findFirst()
                .map(leg -> "the transfer %s was made more than %s %s this one"
                        .formatted(leg.id(), span(recentMicros(rules)), leg.timeMicros() < now ? "before" : "after"));
    }

    private Optional<String> widelyHeldIdentifier() {
        return exhibit.grading().widelyHeld().stream()
                .findFirst()
                .map(identifier -> "more than " + Rules.MAX_HOLDERS + " customers shared " + identifier);
    }

    /** Only a transfer in the period can be recent. */
    static long recentMicros(Rules rules) {
        return Math.min(rules.recentWindowMicros(), rules.busyWindowMicros());
    }

    private static String listed(List<Name> names) {
        var texts = names.stream().map(Name::toString).toList();
        return texts.size() == 1
                ? texts.getFirst()
                : String.join(", ", texts.subList(0, texts.size() - 1)) + " and " + texts.getLast();
    }
}
