package ringwatch.pipeline.sink;

import java.util.List;
import ringwatch.base.model.Alert;

/**
 * A case and a page of its alerts' ids, oldest first.
 *
 * @param first the alert that opened it
 * @param moreAfter the cursor for its further alerts, or 0 if these are all
 */
public record StoredCase(String id, Alert first, List<String> alerts, long moreAfter) {}
