package ringwatch.serve.api;

import ringwatch.base.model.Grant.Role;

/** Who may make a call. An admin may make all. */
enum Access {
    /** Needs no token. */
    ANYONE,
    ANY_TOKEN,
    BANK,
    ANALYST,
    ADMIN;

    boolean admits(Role role) {
        return switch (this) {
            case ANYONE, ANY_TOKEN -> true;
            case BANK -> role != Role.ANALYST;
            case ANALYST -> role != Role.BANK;
            case ADMIN -> role == Role.ADMIN;
        };
    }
}
