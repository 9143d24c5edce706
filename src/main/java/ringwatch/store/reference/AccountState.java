package ringwatch.store.reference;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Since;

/** An account over a {@link Span}: the rows that were in force, newest first, and its flags at the span's end. */
public record AccountState(
        List<Event.Account> rows,
        FlagState mule,
        FlagState exempt,
        @Since(6) boolean trusted) {
    /** The row at the span's end. */
    public Event.@Nullable Account row() {
        return rows.isEmpty() ? null : rows.getFirst();
    }

    /** The customer at the span's end. */
    public @Nullable Name customer() {
        var row = row();
        return row == null ? null : row.customer();
    }

    public List<Name> customers() {
        return rows.stream()
                .map(Event.Account::customer)
                .filter(Objects::nonNull)
                .toList();
    }
}
