package ringwatch.store.reference;

import java.util.List;
import ringwatch.base.model.Saved;

/** Some of a shard's reference data, as the events that made it. The next page starts at {@code next} on any copy, unless that is empty. */
public record EventPage(List<Saved> events, byte[] next) {}
