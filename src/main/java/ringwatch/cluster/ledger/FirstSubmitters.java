package ringwatch.cluster.ledger;

import java.util.List;
import java.util.stream.Collectors;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Policy;
import ringwatch.base.model.TextRule;

/** Before format 6 any admin's token could add transfers under second approvals, and the log does not say which are a hub's. */
final class FirstSubmitters {
    private FirstSubmitters() {}

    /** Whether the list in force is one that no change has set, and so may have people in it. */
    static boolean areInForce(Policy policy, SettingHistory settings) {
        return policy.rules().text(TextRule.SUBMITTERS).isPresent() && !settings.wasEverSet(TextRule.SUBMITTERS);
    }

    /** The policy with which format 6 begins. It lists those that there are, so that the upgrade refuses no payment. It counts until format 7. */
    static Policy in(Policy policy, List<Grant> grants, long nextPosition) {
        if (!policy.rules().hasSecondApprovals()) {
            return policy;
        }
        // A name is printable, so only these two need an escape. No library may change the bytes that all nodes keep.
        var names = grants.stream()
                .filter(grant -> grant.role() == Grant.Role.ADMIN && !grant.isSession())
                .map(grant -> '"' + grant.name().replace("\\", "\\\\").replace("\"", "\\\"") + '"')
                .distinct()
                .sorted()
                .collect(Collectors.joining(",", "[", "]"));
        return policy.with(policy.rules().with(List.of(new TextRule(TextRule.SUBMITTERS, names, nextPosition, false))));
    }
}
