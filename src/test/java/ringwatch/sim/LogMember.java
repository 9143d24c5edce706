package ringwatch.sim;

import java.util.List;
import java.util.OptionalLong;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.Sites;
import ringwatch.base.model.Invariant;
import ringwatch.base.model.Member;
import ringwatch.cluster.log.ReplicatedLog;

/** What one host believes of the log, which may be far from the truth. {@link SimulatedLog} moves it on. */
final class LogMember implements ReplicatedLog {
    /** What a member has on disk: it can give the committed entries above {@code floor}, through {@code known}. */
    record Stored(long floor, long known, long term, boolean seated) {}

    final Host host;
    long floor;
    long known;
    long term;
    int leader = NOBODY;
    boolean seated;
    boolean guarded;
    boolean caughtUp;
    long heardNanos;
    long guardedAfterNanos;

    /** Its news of commits comes this much late. */
    long lagNanos;

    /** It keeps all its entries, whatever it is allowed to forget. */
    boolean hoards;

    /** Its disk has taken nothing since it knew this much. It still hears of commits, as a real node does through the others. */
    OptionalLong hungAt = OptionalLong.empty();

    /** The log's port is closed to it, so it cannot be given a seat. */
    boolean takesNoSeat;

    /** What its entries are said to take on disk. */
    long storedBytes;

    private boolean isRemembering;

    /** The seats that this process last asked for. */
    List<Integer> wish = List.of();

    long wishTerm;

    private final Scheduler scheduler;
    private final SimulatedLog log;
    private Runnable listener = () -> {};

    LogMember(Scheduler scheduler, SimulatedLog log, Host host) {
        this.scheduler = scheduler;
        this.log = log;
        this.host = host;
        wipe();
    }

    @Override
    public void onChange(Runnable listener) {
        this.listener = listener;
    }

    @Override
    public long storedBytes() {
        return storedBytes;
    }

    @Override
    public State state() {
        return new State(term, leader, seated, counts(), seated && !guarded ? log.unheardBy(this) : List.of());
    }

    @Override
    public List<Integer> seats() {
        return counts() ? log.seats() : List.of();
    }

    @Override
    public void append(byte[] entry) {
        Invariant.check(entry.length <= MAX_ENTRY_BYTES, "an entry fits the log", entry.length);
        log.propose(this, entry);
        host.machine().pass(CrashPoint.AFTER_APPENDING_TO_THE_LOG);
    }

    @Override
    public Span read(long afterIndex, int maxBytes) {
        return afterIndex < floor ? new Trimmed() : log.read(afterIndex, known, scheduler.chance(0.1) ? 1 : maxBytes);
    }

    @Override
    public long committed() {
        return known;
    }

    @Override
    public void trim(long throughIndex) {
        if (!hoards) {
            floor = Math.max(floor, Math.min(known, throughIndex) - (scheduler.chance(0.1) ? 10 : 0));
        }
    }

    @Override
    public void seat(long term, List<Member> seats, Sites sites) {
        wishTerm = term;
        wish = seats.stream().map(Member::id).sorted().toList();
        if (!wish.contains(host.id) && !log.isSeated(this)) {
            seated = false;
        }
    }

    @Override
    public OptionalLong progress() {
        return OptionalLong.of(hungAt.orElse(known));
    }

    @Override
    public void remember(long term, long index, List<Member> nodes) {
        isRemembering = hungAt.isPresent();
    }

    @Override
    public boolean hasRemembered() {
        return !isRemembering || hungAt.isEmpty();
    }

    @Override
    public void handOver(int successor) {
        log.handOver(this, successor);
    }

    @Override
    public long diskLagNanos() {
        return host.drive.syncNanos;
    }

    @Override
    public void declareLost(int node) {
        log.declareLost(node);
    }

    boolean counts() {
        return seated && guarded && caughtUp;
    }

    boolean isRunning() {
        return host.machine().isRunning();
    }

    void changed() {
        host.machine().io.deliver(listener);
    }

    void onStarted() {
        guardedAfterNanos = scheduler.now() + log.electionNanos() / 2;
    }

    /** How far the log is committed is not forced to disk, so a member may come back knowing less than it has shown. */
    void onKilled() {
        known = scheduler.between(Math.max(floor, known - 50), known);
        leader = NOBODY;
        guarded = false;
        caughtUp = false;
        wish = List.of();
        listener = () -> {};
    }

    Stored stored() {
        return new Stored(floor, known, term, seated);
    }

    void restore(Stored stored) {
        floor = stored.floor;
        known = stored.known;
        term = stored.term;
        seated = stored.seated;
    }

    void wipe() {
        restore(new Stored(0, 0, 0, host.id < ClusterConfig.LOG_SEATS));
    }
}
