package ringwatch.tools.command;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node, as {@code status} shows it.
 *
 * @param site null if it has not been named
 * @param version of its release; null if it does not answer
 * @param pid null if it is not running
 * @param log {@code leader}, {@code follower}, or null if it has no seat in the log or does not answer
 * @param edges 0 if it does not answer
 * @param shards those that it holds whole, and {@code fetching} those that it was given and still lacks
 * @param diskHoursLeft at the pace of live traffic; null if the disk is not filling or the node does not answer
 * @param hoursUntilCold 0 once its edges do not all fit in memory
 * @param problem why it is not ready, or null
 */
public record NodeReport(
        int id,
        String url,
        @Nullable String site,
        @Nullable String version,
        @Nullable Long pid,
        String data,
        boolean ready,
        @Nullable String log,
        long edges,
        int shards,
        int fetching,
        boolean leaving,
        @JsonProperty("disk_hours_left") @Nullable Double diskHoursLeft,
        @JsonProperty("memory_hours_left") @Nullable Double memoryHoursLeft,
        @JsonProperty("memory_hours_until_cold") @Nullable Double hoursUntilCold,
        @JsonProperty("hard_checks") List<HardChecks> hardChecks,
        @Nullable String problem) {
    /** The unfinished hard checks of one sender. */
    public record HardChecks(
            String sender,
            int count,
            @JsonProperty("over_quota") boolean overQuota) {}
}
