package ringwatch.base.input;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    private static void requireFinal(String name, String value) {
        Qualifiers.among(List.of(name)).requireFinal(_ -> value);
    }
}
