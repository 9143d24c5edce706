package ringwatch.base.model;

/** The kinds of event that may need a second approval. Their order is part of the stored format: add at the end. */
public sealed interface Guarded
        permits Event.Flagged,
                Event.RulesChanged,
                Event.TokenGranted,
                Event.Acted,
                Event.TokenEnabled,
                Event.ProviderChanged {
    default Event event() {
        return (Event) this;
    }
}
