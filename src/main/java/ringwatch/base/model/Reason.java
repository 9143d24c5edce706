package ringwatch.base.model;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Why a transfer is not approved, in the order that a row lists them: it has a timeout alone, and never a report. That order is stored,
 * and so are the ids of their cases.
 */
public enum Reason {
    RING(Effect.HOLD, Source.GRADED_CHECK, CaseKind.RING),
    MULE(Effect.HOLD, Source.CHECK, CaseKind.MULE),
    NEAR_MULE(Effect.REVIEW, Source.GRADED_CHECK, CaseKind.MULE),
    HIGH_RISK_FLOW(Effect.REVIEW, Source.GRADED_CHECK, CaseKind.HIGH_RISK_FLOW),
    TIMEOUT(Effect.REVIEW, Source.CLOCK, null),
    /** Someone has reported the transfer as fraud. That raises an alert, and is in no row. */
    @Since(4)
    REPORT(Effect.WATCH, Source.PERSON, CaseKind.REPORT),
    @Since(6)
    FROM_MULE(Effect.HOLD, Source.CHECK, CaseKind.MULE),
    /** Reports of fraud stand against the payee. */
    @Since(6)
    REPORTED(Effect.REVIEW, Source.CHECK, CaseKind.REPORT),
    @Since(6)
    PASS_THROUGH(Effect.REVIEW, Source.GRADED_CHECK, CaseKind.PASS_THROUGH);

    /** Those that a check finds. */
    public static final List<Reason> CHECKED =
            Arrays.stream(values()).filter(Reason::isFoundByCheck).toList();

    /** Those that raise an alert. */
    public static final List<Reason> ALERTED =
            Arrays.stream(values()).filter(reason -> reason.caseKind != null).toList();

    private enum Source {
        /** Its findings are strong unless the rules give it a floor of its own. */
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
        REPORT("report-"),
        PASS_THROUGH("pass-");

        private final String idPrefix;

        CaseKind(String idPrefix) {
            this.idPrefix = idPrefix;
        }

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }

        public boolean has(String caseId) {
            return caseId.startsWith(idPrefix);
        }

        String idPrefix() {
            return idPrefix;
        }

        /** The accounts that the case of this evidence is about. */
        public List<Name> accountsIn(Evidence evidence) {
            return switch (this) {
                case RING -> evidence.accounts();
                case MULE, HIGH_RISK_FLOW, REPORT -> List.of(evidence.accounts().getLast());
                case PASS_THROUGH -> List.of(evidence.accounts().getFirst());
            };
        }

        /** Alerts with the same names here, in any order, are of one case. */
        List<Name> keyOf(Evidence evidence) {
            if (this != REPORT) {
                return accountsIn(evidence);
            }
            // The payee stands twice, so that no transfer's id can give the same case.
            var payee = evidence.accounts().getLast();
            return evidence.kind() == REPORTED ? List.of(payee, payee) : evidence.transfers();
        }

        /** Whether its evidence can have steps that are no transfers. */
        public boolean hasLinks() {
            return this == MULE;
        }
    }

    private final Effect usualEffect;
    private final Source source;
    private final @Nullable CaseKind caseKind;
    private final String label = name().toLowerCase(Locale.ROOT);

    Reason(Effect usualEffect, Source source, @Nullable CaseKind caseKind) {
        this.usualEffect = usualEffect;
        this.source = source;
        this.caseKind = caseKind;
    }

    /** What it does in a new cluster. Rows that do not state their decision rest on it, so it must never change. */
    public Effect usualEffect() {
        return usualEffect;
    }

    /** Such a one came with format 6, and is off in an earlier cluster until it is set. */
    public boolean canBeOff() {
        return compareTo(REPORT) > 0;
    }

    public String label() {
        return label;
    }

    public boolean isFoundByCheck() {
        return source == Source.CHECK || source == Source.GRADED_CHECK;
    }

    /** Whether its strength depends on its evidence. */
    public boolean isGraded() {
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
