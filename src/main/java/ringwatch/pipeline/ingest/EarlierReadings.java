package ringwatch.pipeline.ingest;

import java.util.Optional;
import ringwatch.base.model.Transfer;

/**
 * A transfer that is refused today, as earlier releases read it.
 *
 * @param inFormat4 empty if that refused it too
 */
public record EarlierReadings(Transfer beforeFormat4, Optional<Transfer> inFormat4) {}
