package ringwatch.base.input;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.metadata.DefaultMetadataDependenciesProvider;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;

/** Holds the rule for {@code +NN (0)} against libphonenumber's numbering plans. */
class TrunkZeroTest {
    private static final PhoneNumberUtil PHONES = PhoneNumberUtil.getInstance();

    static Set<String> regions() {
        return PHONES.getSupportedRegions();
    }

    @ParameterizedTest
    @MethodSource("regions")
    @SuppressWarnings("JdkObsolete") // Only hitEnd tells whether a text is the start of a match.
    void aZeroGoesWhereverItIsOnlyDialledAndStaysWhereANumberCanStartWithIt(String region) {
        var plan = DefaultMetadataDependenciesProvider.getInstance()
                .getPhoneNumberMetadataSource()
                .getMetadataForRegion(region);
        var code = "phone:+" + plan.getCountryCode();
        for (int first = 1; first <= 9; first++) {
            var number = first + "2345678";
            var start = Pattern.compile(plan.getGeneralDesc().getNationalNumberPattern())
                    .matcher("0" + first);
            var name = Names.identifier("id", code + " (0)" + number);
            if (start.matches() || start.hitEnd()) {
                assertThat(name).isEqualTo(code + "0" + number);
            } else if (plan.getNationalPrefix().equals("0")) {
                assertThat(name).isEqualTo(code + number);
            }
            assertThat(Names.identifier("id", code + first + "0123456")).isEqualTo(code + first + "0123456");
            assertThat(OldNames.respell(link(code + "0" + number))).isEqualTo(link(name));
        }
    }

    private static Event link(String phone) {
        return new Event.Identifier(Name.of("C1"), Name.of(phone), false);
    }
}
