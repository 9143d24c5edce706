package ringwatch.base.model;

import java.util.List;
import java.util.stream.Stream;

/** The rules, the high-risk countries and the cutoff in force at some position. */
public record Policy(Rules rules, List<String> highRiskCountries, Cutoff cutoff) {
    public static final Policy DEFAULT = new Policy(Rules.DEFAULT, List.of());

    /** With nothing forgotten. */
    public Policy(Rules rules, List<String> highRiskCountries) {
        this(rules, highRiskCountries, Cutoff.NONE);
    }

    public Policy after(Saved saved) {
        return switch (saved.event()) {
            case Event.RulesChanged change ->
                new Policy(rules.after(change, saved.position()), highRiskCountries, cutoff);
            case Event.Forgot(var next) -> new Policy(rules, highRiskCountries, next);
            case Event.HighRisk(String country, boolean remove) -> {
                var others = highRiskCountries.stream().filter(known -> !known.equals(country));
                yield new Policy(
                        rules,
                        (remove ? others : Stream.concat(others, Stream.of(country)))
                                .sorted()
                                .toList(),
                        cutoff);
            }
            default -> this;
        };
    }
}
