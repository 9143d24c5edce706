package ringwatch.serve.api;

import ringwatch.base.model.Grant.Role;

/** Who may make a call. An admin may make all. */
enum Access {
    /** Needs no token. */
    ANYONE,
    ANY_TOKEN,
    BANK,
    ANALYST,
    /** Likewise, but a node that is out of touch lets the call through with no caller, if the token was good when it last knew. */
    ANALYST_AS_LAST_KNOWN,
    ADMIN;

    boolean admits(Role role) {
        return switch (this) {
            case ANYONE, ANY_TOKEN -> true;
            case BANK -> role != Role.ANALYST;
            case ANALYST, ANALYST_AS_LAST_KNOWN -> role != Role.BANK;
            case ADMIN -> role == Role.ADMIN;
        };
    }
}
