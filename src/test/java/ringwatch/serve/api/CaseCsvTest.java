package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CaseCsvTest {
    @Test
    void noCellOrPartOfOneStartsAFormula() {
        assertThat(Stream.of("=A1", " +1", "-1", "@x", "a;=A1", "a\n=A1", "a=b", "12.50")
                        .map(CaseCsv::asText))
                .containsExactly("'=A1", "' +1", "'-1", "'@x", "a;'=A1", "a\n'=A1", "a=b", "12.50");
    }

    @Test
    void noNameIsRoundedOrShortenedAsANumber() {
        assertThat(Stream.of("4111111111111111111", "007", "12E5", "1.50", "4711", "T1", "")
                        .map(CaseCsv::asName))
                .containsExactly("'4111111111111111111", "'007", "'12E5", "'1.50", "4711", "T1", "");
    }
}
