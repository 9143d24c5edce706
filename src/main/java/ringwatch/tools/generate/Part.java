package ringwatch.tools.generate;

import java.util.Locale;

/** One of the files of a data set that are loaded before any live transfer is sent. */
public enum Part {
    HIGH_RISK,
    ACCOUNTS,
    IDENTIFIERS,
    FLAGS,
    HISTORY;

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
