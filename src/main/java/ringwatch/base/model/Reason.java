package ringwatch.base.model;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Why a transfer is not approved, in the order that a row lists them. That order is stored, and so are the ids of their cases. */
public enum Reason {
    RING(Decision.HOLD, Source.GRADED_CHECK, CaseKind.RING),
    MULE(Decision.HOLD, Source.CHECK, CaseKind.MULE),
    NEAR_MULE(Decision.REVIEW, Source.GRADED_CHECK, CaseKind.MULE),
    HIGH_RISK_FLOW(Decision.REVIEW, Source.GRADED_CHECK, CaseKind.HIGH_RISK_FLOW),
    TIMEOUT(Decision.REVIEW, Source.CLOCK, null),
    /** Someone has reported the transfer as fraud. That raises an alert, and is in no row. */
    @Since(4)
    REPORT(Decision.APPROVE, Source.PERSON, CaseKind.REPORT);

    /** Those that raise an alert. */
    public static final List<Reason> ALERTED =
            Arrays.stream(values()).filter(reason -> reason.caseKind != null).toList();

    private enum Source {
        /** Its findings are always strong. */
        CHECK,
        GRADED_CHECK,
        CLOCK,
        PERSON
    }

    /** Which alerts share a case. */
    public enum CaseKind {
        RING("ring-"),
        MULE("mule-"),
        HIGH_RISK_FLOW("flow-"),
        REPORT("report-");

        private final String idPrefix;

        CaseKind(String idPrefix) {
            this.idPrefix = idPrefix;
        }

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }

        String idPrefix() {
            return idPrefix;
        }

        /** The accounts that the case of this evidence is about. */
        public List<Name> accountsIn(Evidence evidence) {
            return switch (this) {
                case RING -> evidence.accounts();
                case MULE, HIGH_RISK_FLOW, REPORT -> List.of(evidence.accounts().getLast());
            };
        }

        /** Alerts with the same names here, in any order, are of one case. */
        List<Name> keyOf(Evidence evidence) {
            return this == REPORT ? evidence.transfers() : accountsIn(evidence);
        }

        /** Whether its evidence can have steps that are no transfers. */
        public boolean hasLinks() {
            return this == MULE;
        }
    }

    private final Decision leadsTo;
    private final Source source;
    private final @Nullable CaseKind caseKind;
    private final String label = name().toLowerCase(Locale.ROOT);

    Reason(Decision leadsTo, Source source, @Nullable CaseKind caseKind) {
        this.leadsTo = leadsTo;
        this.source = source;
        this.caseKind = caseKind;
    }

    public Decision leadsTo() {
        return leadsTo;
    }

    public String label() {
        return label;
    }

    public boolean isFoundByCheck() {
        return source == Source.CHECK || source == Source.GRADED_CHECK;
    }

    public boolean canBeWeak() {
        return source == Source.GRADED_CHECK;
    }

    /** Only of one that raises an alert. */
    public CaseKind caseKind() {
        if (caseKind == null) {
            throw new IllegalStateException(this + " raises no alert");
        }
        return caseKind;
    }
}
