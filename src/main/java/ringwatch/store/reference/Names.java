package ringwatch.store.reference;

import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Name;

/** One page of a list, which may be empty without being the last. The next starts at {@code next}, on any copy. */
public record Names(List<Name> names, @Nullable Name next) {}
