package ringwatch.pipeline.ingest;

import java.util.List;
import ringwatch.base.model.Transfer;

/**
 * What a row may have been read as, when it was read by an earlier release or under other declared names.
 *
 * @param beforeFormat4 as the releases that knew neither zones nor other names read it
 * @param namedAt the position of the rule {@code field_names} that is in force
 * @param beforeFormat7 without its broken values and its branch's country
 */
public record EarlierReadings(
        List<Transfer> beforeFormat4, List<Transfer> later, long namedAt, List<Transfer> beforeFormat7) {}
