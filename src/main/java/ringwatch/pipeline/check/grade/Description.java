package ringwatch.pipeline.check.grade;

import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Name;
import ringwatch.store.reference.ReferenceData;
import ringwatch.store.reference.Span;

/** What a check needs to know of an account by its name. */
public record Description(boolean exempt, @Nullable String country) {
    public static Description of(Name account, long position, ReferenceData reference) {
        var state = reference.account(account, Span.at(position));
        var row = state.row();
        return new Description(state.exempt().set(), row == null ? null : row.country());
    }
}
