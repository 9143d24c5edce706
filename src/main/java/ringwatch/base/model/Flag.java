package ringwatch.base.model;

/** What an operator can say of an account or an identifier. */
public enum Flag {
    MULE,
    EXEMPT_ACCOUNT,
    EXEMPT_IDENTIFIER
}
