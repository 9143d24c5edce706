package ringwatch.pipeline.check.grade;

import java.util.Optional;

/** What this node knows of exempt accounts without asking a shard. */
public interface Exemptions {
    Exemptions UNKNOWN = (_, _) -> Optional.empty();

    /** Whether an account with this key is exempt at an announced position, or empty if only its shard can tell. */
    Optional<Boolean> isExempt(long key, long position);
}
