package ringwatch.base.model;

import java.util.List;
import java.util.stream.Stream;

/**
 * The rules, the high-risk countries and the cutoff in force at some position.
 *
 * @param settlementsStand whether checks take a transfer that has settled as paid, even if it was rejected here. Before format 6 they
 *     do not, so that nodes of every release judge alike
 */
@Shared
public record Policy(
        Rules rules,
        List<String> highRiskCountries,
        Cutoff cutoff,
        @Since(6) boolean settlementsStand) {
    public static final Policy DEFAULT = new Policy(Rules.DEFAULT, List.of());

    /** With nothing forgotten. */
    public Policy(Rules rules, List<String> highRiskCountries) {
        this(rules, highRiskCountries, Cutoff.NONE, false);
    }

    public Policy inFormat(int format) {
        return settlementsStand || format < 6 ? this : new Policy(rules, highRiskCountries, cutoff, true);
    }

    /** Before format 6 no account is, and not every node could be asked. */
    public boolean mayHaveTrustedAccounts() {
        return settlementsStand;
    }

    public Policy with(Rules other) {
        return new Policy(other, highRiskCountries, cutoff, settlementsStand);
    }

    public Policy after(Saved saved) {
        return switch (saved.event()) {
            case Event.RulesChanged change -> with(rules.after(change, saved.position()));
            case Event.Forgot(var next) -> new Policy(rules, highRiskCountries, next, settlementsStand);
            case Event.HighRisk(String country, boolean remove) -> {
                var others = highRiskCountries.stream().filter(known -> !known.equals(country));
                yield new Policy(
                        rules,
                        (remove ? others : Stream.concat(others, Stream.of(country)))
                                .sorted()
                                .toList(),
                        cutoff,
                        settlementsStand);
            }
            case Event.Payment _,
                    Event.Account _,
                    Event.Identifier _,
                    Event.Flagged _,
                    Event.Numbered _,
                    Event.RetentionChanged _,
                    Event.Access _,
                    Event.Handling _,
                    Event.Upkeep _ -> this;
        };
    }
}
