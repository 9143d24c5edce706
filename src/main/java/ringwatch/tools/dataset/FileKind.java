package ringwatch.tools.dataset;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import ringwatch.base.input.EventParser;

/** The files of a data set, in the order they are loaded: history comes last, so that a backtest of it sees the flags. */
public enum FileKind {
    ACCOUNTS(List.of("account"), List.of("customer", "bank", "country", "remove")),
    IDENTIFIERS(List.of("customer", "kind", "value"), List.of("remove")),
    HIGH_RISK(List.of("country"), List.of("remove")),
    FLAGS(List.of("subject", "flag"), List.of("remove")),
    HISTORY(
            List.of("id", "payer", "payee", "amount", "time"),
            List.of("currency", "payee_country", FileKind.TIME_ZONE, FileKind.BANK)),
    LIVE(
            List.of("id", "payer", "payee", "amount"),
            List.of(
                    "time",
                    "currency",
                    "payee_country",
                    EventParser.RESEND_TIME,
                    EventParser.RESEND_KEY,
                    FileKind.TIME_ZONE)),
    /** A list of saved transfers, which is part of no data set. */
    IDS(List.of("id"), List.of());

    static final String TIME_ZONE = "time_zone";
    static final String BANK = "bank";

    private static final Pattern ANY = Pattern.compile(".+");
    private static final Pattern KEYWORD = Pattern.compile("(?i)\"?(mule|exempt|phone|email|address|device)\"?");
    private static final Pattern TWO_LETTERS = Pattern.compile("\\p{Alpha}{2}");
    private static final Pattern NUMBER =
            Pattern.compile("[(+.\\u2212\\u2013-]?\\d[\\d\\h.,'\\u2019eE)+-]*(?i:DR|CR)?");

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<String> required, columns;

    FileKind(List<String> required, List<String> optional) {
        this.required = required;
        this.columns = Stream.concat(required.stream(), optional.stream()).toList();
    }

    static Stream<FileKind> ofDataSet() {
        return Stream.of(values()).filter(kind -> kind != IDS);
    }

    List<String> required() {
        return required;
    }

    /** The required ones first. */
    public List<String> columns() {
        return columns;
    }

    /** Whether it has amounts and times. */
    public boolean hasValues() {
        return this == HISTORY || this == LIVE;
    }

    /** Whether release 0.3.0 did not read this column under its name. A file may have it in another sense, so it can be ignored. */
    boolean isRecent(String column) {
        return column.equals(TIME_ZONE) || (this == HISTORY && column.equals(BANK));
    }

    /** The column by which a row is best told from prose. */
    String tellingColumn() {
        return switch (this) {
            case ACCOUNTS -> "account";
            case IDS -> "id";
            case IDENTIFIERS -> "kind";
            case HIGH_RISK -> "country";
            case FLAGS -> "flag";
            case HISTORY, LIVE -> "amount";
        };
    }

    /** Matches all that this column may hold, and some more. */
    Pattern tellingValue() {
        return switch (this) {
            case ACCOUNTS, IDS -> ANY;
            case IDENTIFIERS, FLAGS -> KEYWORD;
            case HIGH_RISK -> TWO_LETTERS;
            case HISTORY, LIVE -> NUMBER;
        };
    }

    String fileName() {
        return name().toLowerCase(Locale.ROOT) + ".csv";
    }
}
