package ringwatch.base.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Iban;

/** The short ways past the rules for names must give what the rules give. */
class ShortcutsTest {
    private static final List<String> HEADS =
            List.of("DE89", "DE00", "NO93", "NL91", "MT84", "LC55", "RU02", "AD12", "XK05");
    private static final List<String> PIECES = List.of(
            "0",
            "0000000",
            "9",
            "999999999",
            "4417",
            "1",
            "X",
            "XXXX",
            "E",
            "D",
            "ABNA",
            "REDACTED",
            "ANONYMISED",
            "ENDINGIN",
            "NULL",
            "NONREF",
            "*",
            ":",
            "-",
            "a");

    @Test
    void anAccountThatIsBeyondDoubtPassesEveryRuleUnchanged() {
        var random = new SplittableRandom(1);
        int beyondDoubt = 0;
        for (int i = 0; i < 200_000; i++) {
            var head = HEADS.get(random.nextInt(HEADS.size()));
            int rest = Iban.lengthAt(head, 0) - head.length();
            var few = random.ints(3, 0, PIECES.size()).mapToObj(PIECES::get).toList();
            var tail = new StringBuilder();
            while (tail.length() < rest) {
                tail.append(few.get(random.nextInt(few.size())));
            }
            var account = head + tail.substring(tail.length() - rest);

            if (Accounts.isBeyondDoubt(account)) {
                beyondDoubt++;
                assertThat(Names.accountByAllRules("payer", account)).isEqualTo(account);
            }
        }
        assertThat(beyondDoubt).isBetween(10_000, 100_000);
    }

    @Test
    void bareTextLosesJustItsPunctuationAndSpaces() {
        var punctuation = Pattern.compile("[\\p{P}\\p{Punct}\\u2212]");
        for (char c = 0; c < 0x3000; c++) {
            var text = "a" + c + "1";

            assertThat(NonValues.bare(text))
                    .isEqualTo(Names.upperCaseWithoutSpaces(
                            punctuation.matcher(text).replaceAll("")));
        }
    }
}
