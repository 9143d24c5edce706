package ringwatch.base.model;

/** Why a transfer should not be paid. The order is part of the stored format: add at the end. */
public enum Ground {
    CONFIRMED_FRAUD,
    OPEN_CASE,
    PAYEE_FLAGGED,
    PAYER_FLAGGED,
    STILL_CHECKING,
    UNDONE,
    DECLINED
}
