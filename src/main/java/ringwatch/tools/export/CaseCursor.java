package ringwatch.tools.export;

/**
 * The two parts of a cursor of cases.
 *
 * @param opened the position of the last case that an analyst opened, or 0
 */
record CaseCursor(String alerts, long opened) {
    static CaseCursor parse(String text) {
        int dot = text.indexOf('.');
        return dot < 0
                ? new CaseCursor(text, 0)
                : new CaseCursor(text.substring(0, dot), Long.parseLong(text.substring(dot + 1)));
    }

    String text() {
        return opened == 0 ? alerts : alerts + "." + opened;
    }
}
