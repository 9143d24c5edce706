package ringwatch.serve.api;

import ringwatch.base.model.Grant.Role;

/** Who may make a call. An admin may make all. */
enum Access {
    /** Needs no token. */
    ANYONE,
    ANY_TOKEN,
    BANK,
    ANALYST,
    /** Likewise, but a node that cannot tell whether the token is in force lets the call through with no caller. */
    ANALYST_OR_UNKNOWN,
    ADMIN;

    boolean admits(Role role) {
        return switch (this) {
            case ANYONE, ANY_TOKEN -> true;
            case BANK -> role != Role.ANALYST;
            case ANALYST, ANALYST_OR_UNKNOWN -> role != Role.BANK;
            case ADMIN -> role == Role.ADMIN;
        };
    }
}
