package ringwatch.pipeline.check.trail;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Saved;
import ringwatch.cluster.ledger.SavedEvents;
import ringwatch.cluster.reads.Question.Lane;
import ringwatch.store.Edges;

/**
 * Looks for a {@link Region} that holds one end of a hard search and not the other. That reads each edge once, and one
 * region then ends every search of the sender that crosses into it. It can only say "no ring": where any path leads back, the
 * search goes on as if it were not there. Guarded by the lock of {@link HardSearches}.
 */
final class Prover {
    private final Keys keys;
    private final long maxAccounts;
    private final Map<Heading, Region> proven = new EnumMap<>(Heading.class);

    /** One from each end of a search, of which the first to be listed wins. Or one that mends a proven region. */
    private final List<Region> growing = new ArrayList<>();

    private boolean asking;
    private boolean hasFailed;
    private long announced;

    Prover(Keys keys, long maxAccounts) {
        this.keys = keys;
        this.maxAccounts = maxAccounts;
    }

    boolean isAsking() {
        return asking;
    }

    /** Whether its last try came to nothing, as all do once some path leads back. */
    boolean hasFailed() {
        return hasFailed;
    }

    boolean hasProofs() {
        return !proven.isEmpty();
    }

    boolean rulesOut(Ends ends) {
        for (var region : proven.values()) {
            if (region.rulesOut(ends)) {
                return true;
            }
        }
        return false;
    }

    void onAnnounced(long through, List<Saved> events) {
        announced = through;
        if (SavedEvents.lacksLegs(events)) {
            proven.clear();
            growing.clear();
        }
        var regions = regions();
        for (int i = 0; i < events.size() && !regions.isEmpty(); i++) {
            if (events.get(i).event() instanceof Event.Payment payment) {
                long payer = keys.key(payment.transfer().payer());
                long payee = keys.key(payment.transfer().payee());
                for (var region : regions) {
                    region.follow(payer, payee);
                }
            }
        }
        regions.forEach(region -> region.onAnnounced(through));
        forgetIfTooLarge();
    }

    /** Whether it can take a step for the share's hard searches. The position is that of the last notice. */
    boolean hasWork(SenderShare share, long position) {
        announced = position;
        if (asking || !share.hasHardSearches()) {
            return false;
        }
        for (var claims = share.claims.iterator(); growing.isEmpty() && claims.hasNext(); ) {
            begin(claims.next());
        }
        return !growing.isEmpty();
    }

    /** Lists one round. Then, holding the lock, it tells how much work that was. */
    void step(Notice notice, Object lock, LongConsumer then) {
        var region =
                growing.stream().min(Comparator.comparingLong(Region::work)).orElseThrow();
        var round = region.nextRound();
        asking = true;
        notice.background().accept(reads -> {
            var reader = new Reader(keys, notice.through(), reads, Lane.SLOW);
            reader.list(round, false, slices -> {
                synchronized (lock) {
                    asking = false;
                    absorb(region, round, slices);
                    then.accept(reader.work());
                }
            });
        });
    }

    private void begin(HardSearch claim) {
        var ends = claim.ends;
        if (ends == null || !claim.isHard() || ends.payer() == ends.payee() || rulesOut(ends)) {
            return;
        }
        for (var region : proven.values()) {
            if (region.parts(ends)) {
                if (region.hasExits()) {
                    growing.add(region.aroundExits(announced));
                }
                return;
            }
        }
        for (int i = 0; i < Heading.values().length && !claim.triedToProve; i++) {
            var heading = Heading.values()[i];
            var base = proven.get(heading);
            boolean helps = base != null && !base.contains(ends.goal(heading));
            growing.add(Region.around(ends.start(heading), heading, helps ? base : null, announced));
        }
        claim.triedToProve = true;
    }

    private void absorb(Region region, List<Wanted> round, List<Edges.Slice> slices) {
        if (!growing.contains(region)) {
            return;
        }
        var opposite = growing.get(growing.size() - 1 - growing.indexOf(region));
        if (region.absorb(round, slices, growing.size() == 1 ? _ -> false : opposite::hasReached)) {
            hasFailed = true;
            growing.clear();
        } else if (region.isListed()) {
            hasFailed = false;
            growing.clear();
            proven.put(region.heading, region.withBase(announced));
        }
        forgetIfTooLarge();
    }

    private void forgetIfTooLarge() {
        if (regions().stream().mapToLong(Region::size).sum() > maxAccounts) {
            hasFailed = true;
            proven.clear();
            growing.clear();
        }
    }

    private List<Region> regions() {
        var all = new ArrayList<>(growing);
        all.addAll(proven.values());
        return all;
    }
}
