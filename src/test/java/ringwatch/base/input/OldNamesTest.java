package ringwatch.base.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;

class OldNamesTest {
    private static final int TRIES = 30_000;
    private static final List<String> KINDS = List.of("phone", "phone", "email", "address", "device");
    private static final List<String> NUMBERS = parts("00|0|+|(0)|1|7|49|44|39|250|6|20| |-|.|:|E|E+|,");
    private static final List<String> WORDS =
            parts("nan|None|NULL|N/A|\\N|<NA>|k.A.|n.v.t.|(vide)|(TOM)|NaT|blank|not set"
                    + "|Néant|(空白)|#REF!|#N/A|#DIV/0!|Leeds|x|7| | | | |, |-|.|(|)|/|_|*|\u2212|\u2026");
    private static final List<String> ACCOUNTS =
            parts("BANKDEFF|IBAN|EUR|/|:/|XXX|XXX:|:|-|.|1|DE23100000000000000099|DE23-1000-0000-0000-0000-99|E\u0308");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "phone:0049",
                "phone:0044 0000 000000",
                "phone:001",
                "phone:0033 (0)",
                "phone:nan nan",
                "phone:N/A N/A",
                "phone:k.A.",
                "phone:(vide)",
                "phone:#REF! #REF!",
                "address:NaT"
            })
    void whatNamesNothingIsRemoved(String given) {
        assertThat(isAccepted(given)).isFalse();
        assertThat(linksAfterUpgrade(given)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "phone:0049 30 1",
                "phone:1-800-NONE",
                "phone:nan 7",
                "phone:kXqPzNanWbTnaLrvQe",
                "phone:nancy",
                "address:Nanna",
                "address:Nat Road",
                "device:nana"
            })
    void whatHasAPartOfItsOwnKeepsItsLinks(String given) {
        assertThat(isAccepted(given)).isTrue();
        assertThat(linksAfterUpgrade(given)).isTrue();
    }

    @Test
    void aStoredIdentifierLinksJustIfItsInputIsStillAccepted() {
        identifiers(new Random(1))
                .forEach(given -> assertThat(linksAfterUpgrade(given)).as(given).isEqualTo(isAccepted(given)));
    }

    @Test
    void respellingTwiceChangesNothing() {
        var random = new Random(2);
        identifiers(random).forEach(given -> {
            var account = Name.of(joined(random, ACCOUNTS, 4));
            var customer = Name.of(joined(random, WORDS, 3));
            Stream.<Event>of(
                            new Event.Identifier(Name.of("c"), stored(given), false),
                            new Event.Identifier(customer, stored(given), false),
                            new Event.Flagged(stored(given), Flag.EXEMPT_IDENTIFIER, false),
                            new Event.Account(account, customer, null, null))
                    .map(OldNames::respell)
                    .forEach(once -> assertThat(OldNames.respell(once)).isEqualTo(once));
        });
    }

    /** Those that 0.1.0 took. */
    private static Stream<String> identifiers(Random random) {
        return Stream.generate(() -> KINDS.get(random.nextInt(KINDS.size())) + ":"
                        + joined(random, random.nextBoolean() ? NUMBERS : WORDS, 5))
                .filter(given -> !stored(given).toString().matches("\\w+:"))
                .limit(TRIES);
    }

    private static String joined(Random random, List<String> parts, int most) {
        return random.ints(1 + random.nextInt(most), 0, parts.size())
                .mapToObj(parts::get)
                .collect(Collectors.joining());
    }

    /** As 0.1.0 spelt it. */
    private static Name stored(String given) {
        var parts = given.split(":", 2);
        var value = parts[1].replaceAll(" +", " ").strip().toLowerCase(Locale.ROOT);
        return Name.of(parts[0] + ":" + (parts[0].equals("phone") ? value.replaceAll("[ .()-]", "") : value));
    }

    private static boolean linksAfterUpgrade(String given) {
        return !((Event.Identifier) OldNames.respell(new Event.Identifier(Name.of("c"), stored(given), false)))
                .remove();
    }

    private static boolean isAccepted(String given) {
        try {
            Names.identifier("value", given);
            return true;
        } catch (BadInput _) {
            return false;
        }
    }

    private static List<String> parts(String text) {
        return List.of(text.split("\\|", -1));
    }
}
