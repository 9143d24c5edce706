package ringwatch.base.model;

/** The kinds of event that may need a second approval. Their order is part of the stored format: add at the end. */
public sealed interface Guarded
        permits Event.Flagged,
                Event.RulesChanged,
                Event.TokenGranted,
                Event.Acted,
                Event.TokenEnabled,
                Event.ProviderChanged,
                Guarded.Data {
    /** Kinds of event that are older than the format which guards them. */
    sealed interface OfData
            permits Event.Account,
                    Event.Identifier,
                    Event.HighRisk,
                    Event.RetentionChanged,
                    Event.Numbered,
                    Event.OutcomeTold {}

    @Since(5)
    record Data(OfData change) implements Guarded {
        @Override
        public Event event() {
            return (Event) change;
        }
    }

    default Event event() {
        return (Event) this;
    }
}
