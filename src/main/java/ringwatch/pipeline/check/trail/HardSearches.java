package ringwatch.pipeline.check.trail;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Coalescer;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.memory.HeapAccount;
import ringwatch.base.memory.HeapBudget;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Subject;
import ringwatch.cluster.mesh.HardChecks;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.SearchCosts;
import ringwatch.pipeline.check.Turns;

/**
 * Gives a node's hard searches a fixed share of its processor, memory and network, and divides that fairly among senders.
 *
 * <p>A search that outgrows the checks' loops forgets its trails, and waits for a <em>lease</em> at the lowest <em>level</em>
 * that allows it more work. Only searches with a lease hold trails, so leases bound the memory. One that outgrows its level moves
 * up, and forgets again unless a lease is free there. Otherwise it loses a lease only as {@link Leases} says. Leased
 * searches take one step at a time at a fixed pace: first the sender that has had least, and of its searches the one at the lowest level that
 * has done least. The first level is <em>cheap</em>: it allows what a search may do alone beside the ordinary checks. So a ring that is cheap to find
 * waits for no search that has proved large. A sender's {@link Prover} gets more of its share the more searches it has.
 *
 * <p>For any thread. Steps run outside the lock, on the loop that {@link Reads#slowly} leads to.
 */
public final class HardSearches implements Turns.Giver, SearchCosts {
    /** The most work that a hard search plans for one round, which is a few milliseconds' worth. */
    static final int STEP_WORK = 8192;

    /** So all steps together list at most two million edges a second, and take at most half of their loop's time. */
    static final long NANOS_PER_WORK = 500;

    private static final int REST_FACTOR = 2;
    private static final long BURST_NANOS = Nanos.millis(5);
    private static final long REVIEW_NANOS = Nanos.millis(20);
    private static final int MOST_PROVERS = 4;

    /** A prover that nothing needs is dropped, since it looks at every announced transfer. */
    private static final long IDLE_NANOS = Nanos.seconds(60);

    /** A sender's searches, hard ones included, divide this many times {@code quickWork}. Those that are not hard divide the next. */
    private static final int QUICK_FOR_ONE = 4;

    private static final int QUICK_FOR_ALL = 16;

    /** So many of one sender's searches that take {@link Turns}. */
    private static final int CROWD = 8;

    /** An ordinary transfer costs the cluster about as much as this much work. */
    private static final int WORK_OF_A_TRANSFER = 1024;

    private static final int MOST_COUNTED_SENDERS = 256;

    /** One sender gets at most half of a level's leases. */
    record Level(long mostWork, int leases) {}

    /**
     * @param freeWork how much any search may do beside the ordinary checks
     * @param quickWork how much one may do there while few are past {@code freeWork}
     * @param maxTrails how many one search may remember, at 120 bytes each. One that reaches it may hold twice as many
     */
    record Limits(long freeWork, long quickWork, List<Level> levels, long maxTrails) {
        /** All leases together hold at most what eight of the largest searches do, and at most a quarter of the heap. */
        static Limits forHeap(long heapBytes) {
            var levels = List.of(
                    new Level(65_536, 8), new Level(262_144, 4), new Level(2_097_152, 2), new Level(Long.MAX_VALUE, 2));
            return new Limits(Turns.FREE_WORK, 65_536, levels, Math.min(500_000, heapBytes / 4 / 8 / 240));
        }

        /** Each level's leases together hold what two of the largest searches do. */
        long leaseBytes(int level) {
            return 2 * maxTrails * 240 / levels.get(level).leases;
        }
    }

    final Limits limits;

    private final Keys keys;
    private final Loop loop;
    private final Coalescer stepping;
    private final Map<String, SenderShare> shares = new LinkedHashMap<>();
    private final Map<String, Long> totals = new TreeMap<>();

    /** By sender, what its searches have done since admission last asked. */
    private final Map<String, Long> unbilled = new TreeMap<>();

    /** How many hard searches each transfer has. Any thread may read it without the lock. */
    private final Map<Long, Integer> hardByPosition = new ConcurrentHashMap<>();

    private final Leases leases;
    private @Nullable Notice latest;
    private int quickClaims;
    private boolean reviewing;
    private boolean resting;
    private long busyUntilNanos;

    /** What the sender had been served that took the last step. One that was idle has not saved up. */
    private long servedNanos;

    private volatile boolean hasProofs;
    private volatile List<HardChecks> status = List.of();
    private volatile Set<String> crowded = Set.of();

    /** The loop is the one that {@link Reads#slowly} leads to. */
    public HardSearches(Keys keys, Loop loop, HeapAccount heap) {
        this(keys, loop, Limits.forHeap(HeapBudget.HEAP_BYTES), heap);
    }

    HardSearches(Keys keys, Loop loop, Limits limits, HeapAccount heap) {
        this.keys = keys;
        this.loop = loop;
        this.limits = limits;
        this.leases = new Leases(limits, shares.values(), heap);
        this.stepping = new Coalescer(loop, 0, this::step);
        this.busyUntilNanos = loop.nowNanos();
    }

    /** The senders that have hard searches here, as of a moment ago. */
    public List<HardChecks> status() {
        return status;
    }

    /** By sender, how many searches have proved hard since this node started. */
    public synchronized Map<String, Long> totals() {
        return new TreeMap<>(totals);
    }

    @Override
    public synchronized Map<String, Integer> takeWork() {
        var transfers = new TreeMap<String, Integer>();
        unbilled.forEach((sender, work) -> transfers.put(sender, (int) Math.ceilDiv(work, WORK_OF_A_TRANSFER)));
        unbilled.clear();
        return transfers;
    }

    @Override
    public boolean isHard(long position) {
        return hardByPosition.containsKey(position);
    }

    @Override
    public int hardTransfers() {
        return hardByPosition.size();
    }

    /** For a search of another kind, which is hard from now on. */
    @Override
    public Turns open(Subject subject, Reads reads) {
        return new HardTurns(this, subject, new Reader(keys, subject, reads));
    }

    @Override
    public long freeWork() {
        return limits.freeWork;
    }

    @Override
    public boolean isCrowded(Subject subject) {
        return crowded.contains(subject.sender());
    }

    /** Whether a proof, made for any sender, shows that the transfer is in no ring. It costs next to nothing while there is none. */
    boolean rulesOut(Subject subject) {
        return hasProofs && rulesOut(Ends.of(keys, subject));
    }

    /** For a search that has done its {@code freeWork}. Neither of its two ways on may refer to its trails. */
    synchronized HardSearch open(String sender, Reader reader, @Nullable Ends ends, Runnable afresh, Runnable nothing) {
        var share = shares.computeIfAbsent(
                nameIn(shares, sender, HardChecks.MOST_SENDERS), name -> new SenderShare(name, limits.levels.size()));
        var claim = new HardSearch(share, reader, ends, afresh, nothing);
        share.claims.add(claim);
        quickClaims++;
        if (!reviewing) {
            reviewing = true;
            loop.after(REVIEW_NANOS, this::review);
        }
        return claim;
    }

    /** Whether a search that awaits no answer may come to this much work. If not, it must drop all that it holds. {@code workLeft} is as {@link Search} has it, or 0 if unknown. */
    boolean mayGoOn(HardSearch claim, long work, LongSupplier workLeft) {
        synchronized (this) {
            bill(claim.share, work - claim.work);
            claim.work = work;
            if (!claim.share.claims.contains(claim)) {
                return false;
            } else if (!claim.share.rulesOut(claim.ends)) {
                return work <= mostWork(claim) || moveUp(claim, workLeft);
            }
            close(claim);
        }
        claim.endWithNothing.run();
        return false;
    }

    /** The search awaits no answer, and goes on when it has a lease. */
    synchronized void makeHard(HardSearch claim) {
        claim.takesTurns = true;
        bill(claim.share, limits.freeWork);
        if (claim.share.claims.contains(claim)) {
            moveUp(claim, () -> 0);
        }
    }

    /** Runs a leased search's next step when its turn comes. */
    synchronized void inTurn(HardSearch claim, Runnable step) {
        claim.nextStep = step;
        stepping.request();
    }

    synchronized void close(HardSearch claim) {
        boolean wasOpen = claim.share.claims.remove(claim);
        if (wasOpen && !claim.isHard()) {
            quickClaims--;
        } else {
            if (wasOpen) {
                hardByPosition.computeIfPresent(claim.reader.judged(), (_, count) -> count > 1 ? count - 1 : null);
            }
            claim.share.endLease(claim, loop.nowNanos());
            stepping.request();
        }
    }

    /** On the writer's thread. */
    synchronized void onAnnounced(long through, List<Saved> events, Consumer<Consumer<Reads>> background) {
        latest = new Notice(through, background);
        boolean anyProof = false;
        for (var share : shares.values()) {
            if (share.prover != null && loop.nowNanos() - share.lastHardNanos >= IDLE_NANOS) {
                share.prover = null;
            } else if (share.prover != null) {
                share.prover.onAnnounced(through, events);
                anyProof |= share.prover.hasProofs();
            }
        }
        hasProofs = anyProof;
    }

    private void bill(SenderShare share, long work) {
        if (work > 0) {
            unbilled.merge(nameIn(unbilled, share.sender, MOST_COUNTED_SENDERS), work, Long::sum);
        }
    }

    private synchronized boolean rulesOut(Ends ends) {
        for (var share : shares.values()) {
            if (share.rulesOut(ends)) {
                return true;
            }
        }
        return false;
    }

    private long mostWork(HardSearch claim) {
        if (claim.isHard()) {
            return limits.levels.get(claim.level).mostWork;
        } else if (claim.share.isInBurst(loop.nowNanos())) {
            return limits.freeWork;
        }
        long shared = Math.min(
                QUICK_FOR_ONE * limits.quickWork / claim.share.claims.size(),
                QUICK_FOR_ALL * limits.quickWork / quickClaims);
        return Math.max(limits.freeWork, Math.min(limits.quickWork, shared));
    }

    /** Returns whether it has a lease, and so keeps its trails. */
    private boolean moveUp(HardSearch claim, LongSupplier workLeft) {
        var share = claim.share;
        boolean wasLeased = claim.leased;
        if (!claim.isHard()) {
            claim.workLeft = workLeft.getAsLong();
            onProvedHard(claim);
        }
        share.endLease(claim, loop.nowNanos());
        do {
            claim.level++;
        } while (!isWorthAStart(claim));
        int level = claim.level;
        if (wasLeased && leases.isFreeFor(share, level)) {
            claim.leased = share.leased.add(claim);
        } else {
            share.waiting.get(level).add(claim);
        }
        stepping.request();
        return claim.leased;
    }

    /** A level must allow twice what was done, but the cheap one takes all that fit, so that none of those is missed. */
    private boolean isWorthAStart(HardSearch claim) {
        return mostWork(claim) / (claim.level == HardSearch.CHEAP ? 1 : 2) >= claim.work;
    }

    private void onProvedHard(HardSearch claim) {
        var share = claim.share;
        quickClaims--;
        claim.reader.leaveBase(); // It starts afresh, and may wait long.
        claim.hardSinceNanos = loop.nowNanos();
        // One that was cut short says nothing of the next, and must not keep a burst going.
        if (claim.work > limits.quickWork / QUICK_FOR_ONE && !share.isInBurst(claim.hardSinceNanos)) {
            share.beginBurst(claim);
        }
        hardByPosition.merge(claim.reader.judged(), 1, Integer::sum);
        totals.merge(nameIn(totals, share.sender, MOST_COUNTED_SENDERS), 1L, Long::sum);
    }

    /** If all provers are taken, one whose sender has no hard search now must go. */
    private void giveProver(SenderShare share) {
        var owners =
                shares.values().stream().filter(other -> other.prover != null).toList();
        var idle = owners.stream().filter(other -> !other.hasHardSearches()).findFirst();
        if (owners.size() < MOST_PROVERS) {
            share.prover = new Prover(keys, limits.maxTrails);
        } else if (idle.isPresent()) {
            idle.get().prover = null;
            giveProver(share);
        }
    }

    private synchronized void step() {
        leases.grant(loop.nowNanos());
        long restNanos = busyUntilNanos - loop.nowNanos() - BURST_NANOS;
        if (restNanos > 0) {
            rest(restNanos);
            return;
        }
        SenderShare next = null;
        for (var share : shares.values()) {
            next = share.nextReady() != null || canProve(share) ? share.orLessServed(next) : next;
        }
        if (next != null) {
            servedNanos = next.servedNanos = Math.max(servedNanos, next.servedNanos);
            stepOf(next);
            stepping.request();
        }
    }

    private void rest(long nanos) {
        if (!resting) {
            resting = true;
            loop.after(nanos, () -> {
                synchronized (this) {
                    resting = false;
                    step();
                }
            });
        }
    }

    private boolean canProve(SenderShare share) {
        return share.prover != null
                && latest != null
                && (share.isProversTurn() || !share.hasCheapQueue())
                && share.prover.hasWork(share, latest.through());
    }

    private void stepOf(SenderShare share) {
        var claim = share.nextReady();
        var prover = share.prover;
        if (prover != null && latest != null && (claim == null || share.isProversTurn()) && canProve(share)) {
            prover.step(latest, this, work -> {
                share.onProverStepped(charge(share, work, 0));
                stepping.request();
            });
        } else if (claim != null) {
            run(claim);
        }
    }

    private void run(HardSearch claim) {
        var step = Objects.requireNonNull(claim.nextStep);
        int level = claim.level;
        claim.nextStep = null;
        claim.reader.slowly(() -> {
            long beganNanos = loop.nowNanos();
            step.run();
            synchronized (this) {
                long work = Math.max(0, claim.work - claim.chargedWork);
                claim.chargedWork += work;
                claim.share.onSearchStepped(level, charge(claim.share, work, loop.nowNanos() - beganNanos));
            }
        });
    }

    private long charge(SenderShare share, long work, long tookNanos) {
        long costNanos = Math.max(work * NANOS_PER_WORK, REST_FACTOR * tookNanos);
        busyUntilNanos = Math.max(busyUntilNanos, loop.nowNanos() - tookNanos) + costNanos;
        share.servedNanos += costNanos;
        return costNanos;
    }

    /** Ends the searches that were called off or have a proof, and says how the senders stand. */
    private synchronized void review() {
        long nowNanos = loop.nowNanos();
        var reviewed = new ArrayList<HardChecks>();
        for (var share : shares.values()) {
            for (var claim : List.copyOf(share.claims)) {
                if (claim.reader.isCalledOff()) {
                    close(claim);
                } else if (claim.isAtRest() && share.rulesOut(claim.ends)) {
                    close(claim);
                    claim.reader.slowly(claim.endWithNothing);
                }
            }
            var checks = share.review(nowNanos);
            if (checks.count() > 0) {
                reviewed.add(checks);
                share.lastHardNanos = nowNanos;
                if (share.prover == null) {
                    giveProver(share);
                }
                stepping.request();
            } else if (share.prover != null && !share.prover.hasProofs()) {
                share.prover = null;
            }
        }
        status = List.copyOf(reviewed);
        crowded = shares.values().stream()
                .filter(share ->
                        share.claims.stream().filter(claim -> claim.takesTurns).count() >= CROWD)
                .map(share -> share.sender)
                .collect(Collectors.toSet());
        shares.values().removeIf(share -> share.claims.isEmpty() && share.prover == null);
        reviewing = shares.values().stream().anyMatch(share -> !share.claims.isEmpty());
        if (reviewing) {
            loop.after(REVIEW_NANOS, this::review);
        }
    }

    /** An admin's token can make up any number of senders, so those beyond the first few count as one. */
    private static String nameIn(Map<String, ?> known, String sender, int most) {
        return known.size() < most - 1 || known.containsKey(sender) ? sender : HardChecks.OTHERS;
    }
}
