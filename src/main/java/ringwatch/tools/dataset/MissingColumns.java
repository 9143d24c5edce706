package ringwatch.tools.dataset;

import ringwatch.base.input.BadInput;

/** A header lacks a required column. Unlike a damaged file, that stops a whole data set, whose options are not yet complete. */
final class MissingColumns extends RuntimeException {
    MissingColumns(String message) {
        super(message, null, false, false);
    }

    BadInput asBadInput() {
        return new BadInput(getMessage() + ". Nothing is saved");
    }
}
