package ringwatch.serve.api;

import ringwatch.base.model.Grant.Role;

/** Who may make a call. An admin may make all. */
enum Access {
    /** Needs no token. */
    ANYONE,
    /** Not an archiver's. A switch must name a bank, and then counts as that. */
    ANY_TOKEN,
    /** A switch too. */
    ANY_TOKEN_AS_IT_IS,
    BANK,
    ANALYST,
    /** Likewise, but a node that is out of touch lets the call through with no caller, if the token was good when it last knew. */
    ANALYST_AS_LAST_KNOWN,
    ARCHIVER,
    ADMIN;

    boolean admits(Role role) {
        return switch (this) {
            case ANYONE -> true;
            case ANY_TOKEN_AS_IT_IS -> role != Role.ARCHIVER;
            case ANY_TOKEN -> role != Role.SWITCH && role != Role.ARCHIVER;
            case BANK -> role == Role.BANK || role == Role.ADMIN;
            case ANALYST, ANALYST_AS_LAST_KNOWN -> role.isStaff();
            case ARCHIVER -> role == Role.ARCHIVER || role == Role.ADMIN;
            case ADMIN -> role == Role.ADMIN;
        };
    }
}
