package ringwatch.serve.signin;

import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.SealingKey;
import ringwatch.base.config.Tokens;

/**
 * Where a code comes from. A browser in which someone has signed in before has a <i>pass</i>, which tells her from a flood at her
 * own address. It gives no right but a place in another queue.
 *
 * @param name a person's if it {@code hasPass}, and else an address
 */
public record Origin(String name, boolean hasPass, BooleanSupplier isWaiting) {
    private static final String PURPOSE = "signed in ";
    private static final int HASH_CHARS = 22;
    private static final Pattern PASS = Pattern.compile("[A-Za-z0-9+/]{54}==");

    public static String passOf(String person, SealingKey key) {
        return key.seal(PURPOSE + Tokens.hash(person).substring(0, HASH_CHARS));
    }

    /** A pass that this key did not seal counts as none. */
    public static Origin of(
            String address, @Nullable String pass, @Nullable SealingKey key, BooleanSupplier isWaiting) {
        var person = Optional.ofNullable(pass)
                .filter(PASS.asMatchPredicate())
                .flatMap(given -> key == null ? Optional.empty() : key.open(given))
                .filter(text -> text.startsWith(PURPOSE));
        return new Origin(person.orElse(address), person.isPresent(), isWaiting);
    }
}
