package ringwatch.base.input;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.ZoneOffset;
import java.util.Currency;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    @CsvSource(textBlock = """
            REJECTED, status,        RJCT
            REJECTED, reject_reason, AC04
            REJECTED, rejected_at,   2027-01-05
            REJECTED, event,         payment.rejected
            RETURNED, status,        Returned
            RETURNED, status,        confirmed
            SETTLED,  status,        confirmed
            SETTLED,  event_type,    outcome.created
            """)
    void aFieldMayRepeatTheOutcome(PaymentOutcome.Kind kind, String name, String value) {
        assertThatCode(() -> parse(kind, name, value)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            SETTLED,  status,        RJCT
            SETTLED,  reject_reason, AC04
            SETTLED,  status,        not_confirmed
            SETTLED,  is_pending,    confirmed
            REJECTED, status,        returned
            REJECTED, status,        return_rejected
            REJECTED, rejected,      pending
            RETURNED, status,        rejected
            RETURNED, status,        partly_returned
            RETURNED, status,        returned 30.00
            RETURNED, returned,      partly
            RETURNED, event,         return.created
            """)
    void oneThatSaysMoreIsRefused(PaymentOutcome.Kind kind, String name, String value) {
        assertThatThrownBy(() -> parse(kind, name, value)).hasMessageStartingWith(name);
    }

    private static void parse(PaymentOutcome.Kind kind, String name, String value) {
        var outcome = new Fields() {
            @Override
            public String get(String field) {
                return field.equals(name) ? value : null;
            }

            @Override
            public Qualifiers qualifiers(States states) {
                return Qualifiers.among(List.of(name));
            }
        };
        new EventParser(Currency.getInstance("EUR"), ZoneOffset.UTC).amountIfAny(outcome, kind);
    }

    private static void requireFinal(String name, String value) {
        Qualifiers.among(List.of(name)).requireFinal(_ -> value);
    }
}
