package ringwatch.base.input;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.ZoneOffset;
import java.util.Currency;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.KnownBug;
import ringwatch.base.model.PaymentOutcome;

class FinalOutcomesTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            screening_status, approved
            amlState,         ACCEPTED
            vop_status,       valid
            screening.result, approved
            type,             open_banking
            payment_type,     scheduled
            type,             sent
            event,            settlement_confirmed
            """)
    void aPassedCheckOrASortOfPaymentLeavesAnOutcomeFinal(String name, String value) {
        assertThatCode(() -> requireFinal(name, value)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            status,            approved
            status,            scheduled
            return_status,     approved
            fraud_return_status, approved
            settlement_status, open
            screening_status,  in_review
            type,              return_requested
            type,              return_scheduled
            type,              pending
            event,             open_banking.initiated
            """)
    void oneThatMayBeOnItsWayIsRefused(String name, String value) {
        assertThatThrownBy(() -> requireFinal(name, value)).hasMessageContaining("an outcome that is final");
    }

    @ParameterizedTest
    @CsvSource({"status, RJCT", "reject_reason, AC04"})
    @KnownBug("A JSON outcome gets 400 for a field that only repeats it")
    void aFieldMayRepeatTheOutcome(String name, String value) {
        var parser = new EventParser(Currency.getInstance("EUR"), ZoneOffset.UTC);
        var rejection = new Fields() {
            @Override
            public String get(String field) {
                return field.equals(name) ? value : null;
            }

            @Override
            public Qualifiers qualifiers(States states) {
                return Qualifiers.among(List.of(name));
            }
        };

        assertThatCode(() -> parser.amountIfAny(rejection, PaymentOutcome.Kind.REJECTED))
                .doesNotThrowAnyException();
    }

    private static void requireFinal(String name, String value) {
        Qualifiers.among(List.of(name)).requireFinal(_ -> value);
    }
}
