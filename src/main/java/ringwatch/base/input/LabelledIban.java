package ringwatch.base.input;

import java.text.Normalizer;
import java.util.Currency;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Iban;

/** An IBAN inside a longer id, and what stands beside it. Ids come here in upper case and without spaces. */
record LabelledIban(String iban, Beside beside) {
    enum Beside {
        /** Only punctuation, words for "account", banks' ids and currencies. They do not change which account is meant. */
        LABELS,
        /** Such as a bank's or a holder's name. */
        WORDS,
        /** Such as a sub-account's, or a second IBAN. */
        NUMBERS
    }

    private static final int MAX_CHARS = 2 * Names.MAX_ID_CHARS;

    private static final Set<String> LABELS = Stream.concat(
                    NonValues.words("""
                            IBAN BIC SWIFT BLZ BANK CODE ACCOUNT ACCT ACC AC NO NR NUM NUMBER NUMMER KONTO KTO COMPTE CUENTA
                            CONTO CONTA REKENING CCY CURRENCY EURO""").stream(),
                    Currency.availableCurrencies().map(Currency::getCurrencyCode))
            .collect(Collectors.toUnmodifiableSet());

    /** Cyrillic and Greek capitals, and the letters that they cannot be told from. */
    private static final String LOOK_ALIKES = "АВСЕНІЈКМОРЅТХУΑΒΕΖΗΙΚΜΝΟΡΤΥΧ";

    private static final String LATIN = "ABCEHIJKMOPSTXYABEZHIKMNOPTYX";

    private static final Pattern SIGNS = Pattern.compile("[^\\p{L}\\p{N}]+");

    /** A national code, such as a sort code. Fewer digits may count a holder's accounts. */
    private static final Pattern BANK_NUMBER = Pattern.compile("^\\d{5,9}$|BLZ\\d{8}");

    /** A hash or a UUID, in which an IBAN can show by chance. */
    private static final Pattern HEXADECIMAL = Pattern.compile("[\\dA-F]{32}|[\\dA-F]{8}(?:-[\\dA-F]{4}){4}");

    /** Null if the id holds no IBAN. */
    static @Nullable LabelledIban in(String given) {
        var id = plain(given);
        for (int start = 0; id.length() <= MAX_CHARS && start <= id.length() - Accounts.SHORTEST_IBAN; start++) {
            int length = Iban.lengthAt(id, start);
            var found = length == 0 || start + length > id.length() ? null : at(id, start, length);
            if (found != null) {
                return found;
            }
        }
        return null;
    }

    /** An IBAN has only A to Z and 0 to 9, however a keyboard or a URL has written them. */
    private static String plain(String id) {
        if (id.length() > MAX_CHARS || isPlain(id)) {
            return id;
        }
        var plain = new StringBuilder(id.length());
        Normalizer.normalize(id.replace("%20", ""), Normalizer.Form.NFKC)
                .codePoints()
                .forEach(c -> plain.appendCodePoint(plain(c)));
        return plain.toString();
    }

    private static boolean isPlain(String id) {
        for (int i = 0; i < id.length(); i++) {
            if (id.charAt(i) > '~' || id.charAt(i) == '%') {
                return false;
            }
        }
        return true;
    }

    private static int plain(int c) {
        int twin = LOOK_ALIKES.indexOf(c);
        return twin >= 0 ? LATIN.charAt(twin) : Character.isDigit(c) ? '0' + Character.digit(c, 10) : c;
    }

    private static @Nullable LabelledIban at(String id, int start, int length) {
        var bare = new StringBuilder(length);
        int end = start;
        for (; end < id.length() && bare.length() < length; end++) {
            if (Character.isLetterOrDigit(id.charAt(end))) {
                bare.append(id.charAt(end));
            }
        }
        var iban = bare.toString();
        boolean numberGoesOn = end < id.length() && Character.isDigit(id.charAt(end));
        if (numberGoesOn || !Iban.isValid(iban) || !Iban.hasItsCountrysForm(iban)) {
            return null;
        }
        var before = withoutSigns(id.substring(id.lastIndexOf(':', start) + 1, start));
        var after = withoutSigns(id.substring(end));
        if (isLabels(before) && isLabels(after) && (after.isEmpty() || !Character.isDigit(after.charAt(0)))) {
            return new LabelledIban(iban, Beside.LABELS);
        } else if (HEXADECIMAL.matcher(id).find()) {
            return null;
        }
        return new LabelledIban(
                iban, (before + after).chars().anyMatch(Character::isDigit) ? Beside.NUMBERS : Beside.WORDS);
    }

    private static boolean isLabels(String text) {
        return NonValues.isMadeOf(
                BANK_NUMBER.matcher(text).replaceAll(""),
                word -> LABELS.contains(word) || !Accounts.countryOfBic(word).isEmpty());
    }

    private static String withoutSigns(String text) {
        return SIGNS.matcher(text).replaceAll("");
    }
}
