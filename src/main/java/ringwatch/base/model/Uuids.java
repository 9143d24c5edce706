package ringwatch.base.model;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/** The spellings of a UUID, which as a UETR are all one id. */
public final class Uuids {
    static final int DIGITS = 32;

    private static final Pattern UUID = Pattern.compile("\\p{XDigit}{8}(-?\\p{XDigit}{4}){3}-?\\p{XDigit}{12}");

    private Uuids() {}

    public static boolean isOne(String text) {
        return UUID.matcher(text).matches();
    }

    /** The id with its UUID in capitals, if after any bank's prefix it is one with both small and capital letters. */
    public static Optional<Name> inCapitalsIfMixed(Name id) {
        if (!Name.mayEndInMixedUuid(id.packed(), 0, id.packed().length)) {
            return Optional.empty();
        }
        var text = id.toString();
        int start = text.lastIndexOf(':') + 1;
        return Optional.of(text.substring(start))
                .filter(Uuids::isOne)
                .map(uuid -> Name.of(text.substring(0, start) + uuid.toUpperCase(Locale.ROOT)));
    }
}
