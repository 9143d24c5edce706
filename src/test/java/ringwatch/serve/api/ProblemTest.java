package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProblemTest {
    @ParameterizedTest
    @CsvSource({"412, 504", "429, 504", "503, 504", "504, 504", "409, 409"})
    void aCallThatHasSavedSomeNeverSaysThatNothingIsSaved(int status, int told) {
        var problem = new Problem(status, "Stopped.").afterSaving("Before that, this call resolved 3");

        assertThat(problem.answer().status()).isEqualTo(told);
        assertThat(problem).hasMessage("Stopped. Before that, this call resolved 3");
    }
}
