package ringwatch.serve.casework;

import java.util.List;
import ringwatch.base.model.Name;
import ringwatch.base.model.Rules;

/**
 * What it takes to explain an alert's strength, which the alert itself does not say. All of it is as of the transfer's position.
 *
 * @param busy of a weak alert, the accounts in its evidence that were busy
 * @param widelyHeld of a weak alert, the identifiers in its evidence that too many customers held
 */
public record Grading(Rules rules, List<Name> busy, List<Name> widelyHeld, boolean isAllTrusted) {
    static final Grading STRICT = new Grading(Rules.DEFAULT, List.of(), List.of(), false);
}
