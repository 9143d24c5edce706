package ringwatch.tools.export;

/**
 * A cursor of cases.
 *
 * @param rest all that follows the alert's number, or empty. It goes back as it came, since the cluster tells a restore by it
 */
record CaseCursor(String alerts, String rest) {
    static CaseCursor parse(String text) {
        var parts = text.split("\\.", 2);
        return new CaseCursor(parts[0], parts.length > 1 ? parts[1] : "");
    }

    /** The position of the last case that an analyst opened, or 0. */
    long opened() {
        return rest.isEmpty() ? 0 : Long.parseLong(rest.split("[-.]", 2)[0]);
    }

    String text() {
        return rest.isEmpty() ? alerts : alerts + "." + rest;
    }
}
