package ringwatch.pipeline.check.suite;

import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Reason;
import ringwatch.pipeline.check.Check;
import ringwatch.pipeline.check.lists.ListCache;
import ringwatch.pipeline.check.mule.MuleCheck;
import ringwatch.pipeline.check.party.FromMuleCheck;
import ringwatch.pipeline.check.party.ReportCheck;
import ringwatch.pipeline.check.pass.PassCheck;
import ringwatch.pipeline.check.trail.FlowCheck;
import ringwatch.pipeline.check.trail.HardSearches;
import ringwatch.pipeline.check.trail.RingCheck;
import ringwatch.store.Edges;
import ringwatch.store.Facts;

/** Every check that a transfer gets. A new one is added here. */
public final class Checks {
    private final Map<Reason, Check> byReason = new EnumMap<>(Reason.class);
    private final RingCheck rings;

    /** The caller makes the mule check, since it decides what that may keep in memory and on disk. */
    public Checks(Keys keys, Edges edges, Facts facts, HardSearches hard, ListCache lists, MuleCheck mules) {
        rings = new RingCheck(keys, edges, facts, hard, lists, mules::isExempt);
        byReason.put(Reason.RING, rings);
        byReason.put(Reason.NEAR_MULE, mules);
        byReason.put(Reason.HIGH_RISK_FLOW, new FlowCheck(keys, edges, facts, hard, lists, mules::rowMayBeHighRisk));
        byReason.put(Reason.FROM_MULE, new FromMuleCheck(keys, facts, mules.filters()));
        byReason.put(Reason.REPORTED, new ReportCheck(keys, facts, mules.filters(), hard));
        byReason.put(Reason.PASS_THROUGH, new PassCheck(keys, edges, facts, hard, mules::isExempt));
    }

    /** In the order of their reasons. */
    public List<Check> all() {
        return List.copyOf(byReason.values());
    }

    /** Each under the reason whose settings it follows. That of {@code near_mule} finds {@code mule} too. */
    public Map<Reason, Check> byReason() {
        return Collections.unmodifiableMap(byReason);
    }

    /** For what nodes store and exchange of its known legs. */
    public RingCheck rings() {
        return rings;
    }
}
