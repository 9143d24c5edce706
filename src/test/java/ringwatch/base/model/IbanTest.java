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

    @Test
    void rightCheckDigitsAreNotEnoughWithoutTheCountrysLength() {
        assertThat(List.of("IR713096", "SB4709748453205", "DE5137040044053201300"))
                .allMatch(Iban::hasCheckDigits)
                .noneMatch(Iban::isValid);
        assertThat(List.of("IR062960000000100324200001", "XK051212012345678906", "YE15CBYE0001018861234567891234"))
                .allMatch(Iban::isValid);
    }
}
