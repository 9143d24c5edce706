package ringwatch.base.model;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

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
        return respelt(id, uuid -> uuid.toUpperCase(Locale.ROOT));
    }

    /** The id as a UETR is saved, if after any bank's prefix it is a UUID with some capital. */
    public static Optional<Name> inSmallLettersIfNot(Name id) {
        if (!Name.hasRoomForOddUuid(id.packed(), 0, id.packed().length)) {
            return Optional.empty();
        }
        return respelt(id, uuid -> uuid.toLowerCase(Locale.ROOT));
    }

    /** The id, and then the same in small letters and in capitals, if after any bank's prefix it is a UUID. */
    public static List<Name> spellings(Name id) {
        return Stream.of(Optional.of(id), inSmallLettersIfNot(id), respelt(id, uuid -> uuid.toUpperCase(Locale.ROOT)))
                .flatMap(Optional::stream)
                .toList();
    }

    /** A bit for each capital in the UUID that ends an id, the lowest for its last character. */
    public static long capitals(Name id) {
        var text = id.toString();
        long bits = 0;
        for (int at = text.lastIndexOf(':') + 1; at < text.length(); at++) {
            bits = bits << 1 | (Character.isUpperCase(text.charAt(at)) ? 1 : 0);
        }
        return bits;
    }

    public static Name withCapitals(Name inSmallLetters, long capitals) {
        var text = inSmallLetters.toString().toCharArray();
        long bits = capitals;
        for (int at = text.length - 1; at >= 0; at--, bits >>>= 1) {
            text[at] = (bits & 1) == 1 ? Character.toUpperCase(text[at]) : text[at];
        }
        return Name.of(new String(text));
    }

    private static Optional<Name> respelt(Name id, UnaryOperator<String> spelling) {
        var text = id.toString();
        int start = text.lastIndexOf(':') + 1;
        var uuid = spelling.apply(text.substring(start));
        return text.endsWith(uuid) || !isOne(uuid)
                ? Optional.empty()
                : Optional.of(Name.of(text.substring(0, start) + uuid));
    }
}
