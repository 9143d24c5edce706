package ringwatch.base.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class IbanTest {
    @Test
    void givesTheCountryOfAnIbanThatPassesMod97() {
        assertThat(Iban.country(Name.of("DE89370400440532013000"))).contains("DE");
        assertThat(Iban.country(Name.of("GB82WEST12345698765432"))).contains("GB");
        assertThat(Iban.country(Name.of("NO9386011117947"))).contains("NO");
    }

    @Test
    void givesNothingForOtherNames() {
        for (var text : List.of("DE88370400440532013000", "GB82WEST-2345698765432", "IRAN1", "IR", "8937040044", "A")) {
            assertThat(Iban.country(Name.of(text))).as(text).isEmpty();
        }
    }
}
