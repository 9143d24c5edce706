package ringwatch.base.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Currency;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RulesTest {
    @ParameterizedTest
    @CsvSource({"JPY,1000", "EUR,100000", "KWD,1000000"})
    void rulesFromBeforeGradingStayStrictUntilThePolicyChangesAndThenHaveTheDefaults(
            Currency currency, long muleMoney) {
        var defaults = Rules.DEFAULT.completed(currency);
        var narrowed = Rules.DEFAULT.after(change(defaults, Rules.Field.FLOW_MIN_LEGS, 3), 1);
        assertThat(narrowed.graded()).isFalse();

        var graded = narrowed.after(change(defaults, Rules.Field.POLICY, 1), 0);
        assertThat(graded)
                .isEqualTo(Rules.first(5, currency).completed(currency).with(Rules.Field.FLOW_MIN_LEGS, 3));
        assertThat(graded.muleMoneyMinor()).isEqualTo(muleMoney);
    }

    private static Event.RulesChanged change(Rules others, Rules.Field field, long value) {
        return new Event.RulesChanged(others.with(field, value), List.of(field));
    }
}
