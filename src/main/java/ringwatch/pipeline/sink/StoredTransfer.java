package ringwatch.pipeline.sink;

import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Event;
import ringwatch.base.model.Row;

/** The first transfer saved under an id. It has no row if it is history, or not decided yet. */
public record StoredTransfer(
        long position, Event.Payment payment, @Nullable Row row) {}
