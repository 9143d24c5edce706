package ringwatch.dataset;

import java.util.Map;
import java.util.Optional;

/**
 * What a user can say about their files where the files do not.
 *
 * @param columns the header that stands for a column, by the column's own name
 */
public record ReadOptions(
        Map<String, String> columns, Optional<DecimalMark> decimalMark, Optional<DateOrder> dateOrder) {
    public static final ReadOptions NONE = new ReadOptions(Map.of(), Optional.empty(), Optional.empty());

    /** What stands between an amount's whole units and its fraction. */
    public enum DecimalMark {
        POINT,
        COMMA
    }

    /** Whether the day or the month comes first in a date such as 01/02/2026. */
    public enum DateOrder {
        DMY,
        MDY
    }
}
