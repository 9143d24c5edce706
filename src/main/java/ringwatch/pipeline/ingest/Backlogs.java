package ringwatch.pipeline.ingest;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.OwedChecks;
import ringwatch.cluster.mesh.HardChecks;

/**
 * The senders whose unfinished checks have backed up, each with the reason to refuse it. Nobody else is refused for them. A
 * sender here is the owner of an id's space, which for a bank is its token's name.
 */
record Backlogs(Map<String, String> causes) {
    static final Backlogs NONE = new Backlogs(Map.of());

    static final String HARD =
            "This sender's transfers need searches so large that it has used up its quota of unfinished ones";
    private static final String OVERDUE = "This sender's unfinished checks have backed up";

    /** Overdue checks that are not hard. Past this many, it refuses the senders that have more than an equal part of it. */
    private static final int MAX_OVERDUE = 128;

    /** {@code hard} is what the nodes' statuses name, which may lag behind {@code hardInAll}. The owed checks through the position are overdue. */
    static Backlogs of(List<HardChecks> hard, int hardInAll, OwedChecks owed, long overdueThrough) {
        var causes = new HashMap<String, String>();
        long named = hard.stream().mapToLong(HardChecks::count).sum();
        long allowed = MAX_OVERDUE + Math.max(named, hardInAll);
        if (owed.through(overdueThrough).skip(allowed).findAny().isPresent()) {
            var overdue = new HashMap<String, Integer>();
            owed.through(overdueThrough).forEach(subject -> overdue.merge(subject.sender(), 1, Integer::sum));
            hard.forEach(checks -> overdue.merge(checks.sender(), -checks.count(), Integer::sum));
            overdue.values().removeIf(count -> count <= 0);
            overdue.forEach((sender, count) -> {
                if (count > MAX_OVERDUE / overdue.size()) {
                    causes.put(sender, OVERDUE);
                }
            });
        }
        hard.stream().filter(HardChecks::overQuota).forEach(checks -> causes.put(checks.sender(), HARD));
        return new Backlogs(Map.copyOf(causes));
    }

    /** For a request that is not read yet. */
    @Nullable
    String cause(String token) {
        return causes.get(token);
    }

    /** An admin's token may send in any space, and so answers for the senders that no node names too. */
    @Nullable
    String cause(String token, List<Transfer> transfers) {
        for (int i = 0; i < transfers.size() && !causes.isEmpty(); i++) {
            var sender = Subject.senderOf(transfers.get(i).id());
            var cause = causes.getOrDefault(sender, sender.equals(token) ? null : causes.get(HardChecks.OTHERS));
            if (cause != null) {
                return cause;
            }
        }
        return null;
    }
}
