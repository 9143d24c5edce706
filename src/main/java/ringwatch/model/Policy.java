package ringwatch.model;

import java.util.List;
import java.util.stream.Stream;

/** The rules and the high-risk countries in force at some position. */
public record Policy(Rules rules, List<String> highRiskCountries) {
    public static final Policy DEFAULT = new Policy(Rules.DEFAULT, List.of());

    public Policy after(Saved saved) {
        return switch (saved.event()) {
            case Event.RulesChanged change -> new Policy(rules.after(change, saved.position()), highRiskCountries);
            case Event.HighRisk(String country, boolean remove) -> {
                var others = highRiskCountries.stream().filter(known -> !known.equals(country));
                yield new Policy(
                        rules,
                        (remove ? others : Stream.concat(others, Stream.of(country)))
                                .sorted()
                                .toList());
            }
            default -> this;
        };
    }
}
