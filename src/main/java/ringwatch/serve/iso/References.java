package ringwatch.serve.iso;

import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.NonValues;
import ringwatch.base.model.Uuids;

/** The ids that a bank gives a transaction. */
public final class References {
    private static final Pattern PUNCTUATION = Pattern.compile("[\\p{Punct}\\s]+");

    /** Without its punctuation. The last two are UUIDs: the highest, and zeros with the version that the schema demands. */
    private static final Pattern FILLER = Pattern.compile(
            "(?i)NON?REF(ERENCE)?|NOT(PROVIDED|USED|SPECIFIED|AVAILABLE|APPLICABLE)|DUMMY|TBD|0{3,}|X{3,}|9{9,}|F{32}|0{12}40{3}[089AB]0{15}");

    private References() {}

    /** A filler stands where the schema demands an id and the bank has none, so many payments have the same. */
    static @Nullable String unlessFiller(@Nullable String id) {
        return id == null
                        || NonValues.isNoDetail(id)
                        || FILLER.matcher(PUNCTUATION.matcher(id).replaceAll(""))
                                .matches()
                ? null
                : id;
    }

    /** In small letters, as the schema has it. What is no UUID stays as it was written. */
    public static String uetr(String written) {
        var small = written.toLowerCase(Locale.ROOT);
        return small.equals(written) || !Uuids.isOne(written) ? written : small;
    }
}
