package ringwatch.check;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.cluster.Job;
import ringwatch.cluster.Mishaps;
import ringwatch.cluster.Presence;
import ringwatch.cluster.Relief;
import ringwatch.cluster.Resend;
import ringwatch.cluster.Router;
import ringwatch.cluster.Uplink;
import ringwatch.ledger.Change;
import ringwatch.ledger.Envelope;
import ringwatch.ledger.Ledger;
import ringwatch.ledger.Proposal;
import ringwatch.ledger.RecentPast;
import ringwatch.ledger.Verdict;
import ringwatch.loop.Loop;
import ringwatch.loop.Nanos;
import ringwatch.model.Subject;

/**
 * Decides which announced transfers this node checks, and gets their verdicts into the log. Running a check twice is
 * always safe, so another node takes over as soon as the owner seems slow. Owned by the front loop.
 */
public final class Dispatcher {
    private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);
    private static final long RETRY_NANOS = Nanos.seconds(10);

    /** A check this old has its owner asked whether it is still there, unless that has just decided another. */
    private static final long OVERDUE_NANOS = Nanos.millis(20);

    /** The second in line starts after this long even if the owner is up, and the third after twice this. */
    private static final long STUCK_NANOS = Nanos.seconds(1);

    /** More that old are a stall's {@link Arrears}, which their owners are working through. */
    private static final int MAX_STUCK = 256;

    /** A sweep puts off the next by this much for each check that it looked at, so a backlog cannot eat the loop. */
    private static final long REST_NANOS_PER_CHECK = Nanos.micros(2);

    /** So many fit an entry of the log even if each cites the longest ids that there can be. */
    private static final int MAX_VERDICTS_PER_PROPOSAL = 100;

    private record Offered(List<Verdict> verdicts, Resend resend) {}

    private final Loop loop;
    private final Ledger ledger;
    private final Uplink uplink;
    private final Presence presence;
    private final Relief relief;
    private final List<Router> routers;
    private final List<Check> checks;
    private final int self;
    private final RecentPast announced = new RecentPast();
    private final Arrears arrears;

    /** The checks that were started here, until the ledger no longer owes them. */
    private final Long2ObjectLinkedOpenHashMap<Job> started = new Long2ObjectLinkedOpenHashMap<>();

    private final Queue<Verdict> finished = new ConcurrentLinkedQueue<>();
    private final ArrayDeque<Offered> offered = new ArrayDeque<>();
    /** When the log last showed verdicts from each node. */
    private final Map<Integer, Long> workedNanos = new HashMap<>();

    private long nextSweepNanos;
    private int nextRouter;

    /** The checks come in the order of their reasons. */
    public Dispatcher(
            Loop loop,
            int self,
            Ledger ledger,
            Uplink uplink,
            Presence presence,
            Relief relief,
            List<Router> routers,
            List<Check> checks) {
        this.loop = loop;
        this.self = self;
        this.ledger = ledger;
        this.uplink = uplink;
        this.presence = presence;
        this.relief = relief;
        this.routers = routers;
        this.checks = checks;
        this.nextSweepNanos = loop.nowNanos();
        this.arrears = new Arrears(loop.nowNanos());
        uplink.addSource(this::offer);
    }

    public void onAnnounced(Change.Announced notice) {
        if (!notice.subjects().isEmpty() && presence.isUp(self)) {
            var rota = new Rota(ledger.placement().holders(), presence, relief);
            start(notice.subjects().stream()
                    .filter(subject -> rota.owner(subject.position()) == self)
                    .toList());
        }
    }

    /** Verdicts in the log show that their checker is at work, which spares asking it. */
    public void onApplied(Envelope.Opened entry) {
        for (var proposal : entry.proposals()) {
            if (proposal instanceof Proposal.Verdicts verdicts) {
                workedNanos.put(verdicts.checker(), loop.nowNanos());
            }
        }
    }

    public void tick() {
        long now = loop.nowNanos();
        announced.note(now, ledger.announcedThrough());
        offerAgain(now);
        begin(arrears.nextLot(now, ledger.lastPosition()));
        if (now - nextSweepNanos >= 0) {
            started.long2ObjectEntrySet().removeIf(check -> isSettled(check.getLongKey(), check.getValue()));
            int looked = presence.isUp(self) ? takeOver(now) : 0;
            nextSweepNanos = now + (looked + started.size()) * REST_NANOS_PER_CHECK;
        }
    }

    private boolean isSettled(long position, Job job) {
        if (ledger.owed().contains(position)) {
            return false;
        }
        job.callOff();
        return true;
    }

    private int takeOver(long now) {
        var overdue = ledger.owed().through(announced.at(now - OVERDUE_NANOS)).toList();
        if (overdue.isEmpty()) {
            return 0;
        }
        var rota = new Rota(ledger.placement().holders(), presence, relief);
        boolean isBacklog =
                overdue.size() > MAX_STUCK && overdue.get(MAX_STUCK).position() <= announced.at(now - STUCK_NANOS);
        long secondFrom = now - (isBacklog ? Arrears.DUE_NANOS : 0) - STUCK_NANOS;
        long[] mineThrough = {Long.MAX_VALUE, announced.at(secondFrom), announced.at(secondFrom - STUCK_NANOS)};
        var mine = new ArrayList<Subject>();
        long run = -1;
        int place = -1;
        for (var subject : overdue) {
            if (rota.run(subject.position()) != run) {
                run = rota.run(subject.position());
                var line = rota.line(subject.position());
                place = line.indexOf(self);
                if (place > 0 && now - workedNanos.getOrDefault(line.getInt(0), now - OVERDUE_NANOS) >= OVERDUE_NANOS) {
                    presence.doubt(line.getInt(0));
                }
            }
            if (place >= 0 && subject.position() <= mineThrough[place] && !started.containsKey(subject.position())) {
                mine.add(subject);
            }
        }
        start(mine);
        return overdue.size();
    }

    private void start(List<Subject> subjects) {
        var inTime = new ArrayList<Subject>(subjects.size());
        for (var subject : subjects) {
            long position = subject.position();
            started.put(position, Job.expendable(ledger.index(), Mishaps.Work.CHECK, () -> onFailed(position)));
            if (ledger.owed().timeoutRow(position).isPresent()) {
                arrears.add(subject, loop.nowNanos());
            } else {
                inTime.add(subject);
            }
        }
        begin(inTime);
    }

    /** Another node may have settled some while they waited. */
    private void begin(List<Subject> due) {
        var subjects = due.stream()
                .filter(subject -> started.containsKey(subject.position()))
                .toList();
        int perRouter = Math.ceilDiv(subjects.size(), routers.size());
        for (int from = 0; from < subjects.size(); from += perRouter) {
            var share = subjects.subList(from, Math.min(subjects.size(), from + perRouter));
            var jobs = share.stream()
                    .map(subject -> started.get(subject.position()))
                    .toList();
            nextRouter = (nextRouter + 1) % routers.size();
            var router = routers.get(nextRouter);
            router.loop().execute(() -> {
                for (int i = 0; i < share.size(); i++) {
                    var subject = share.get(i);
                    router.runNow(jobs.get(i), reads -> Judgement.begin(checks, subject, reads, this::onVerdict));
                }
            });
        }
    }

    /** From any thread. The check stays owed, so the next in line tries it, and later this node again. */
    private void onFailed(long position) {
        LOG.warn("The check of the transfer at position {} failed, and is still owed", position);
        loop.after(RETRY_NANOS, () -> started.remove(position));
    }

    /** From any thread. */
    private void onVerdict(Verdict verdict) {
        finished.add(verdict);
        uplink.wake();
    }

    private void offer() {
        while (!finished.isEmpty()) {
            var verdicts = new ArrayList<Verdict>();
            while (verdicts.size() < MAX_VERDICTS_PER_PROPOSAL && !finished.isEmpty()) {
                verdicts.add(finished.remove());
            }
            uplink.offer(Proposal.CODEC.encode(new Proposal.Verdicts(self, verdicts)));
            offered.add(new Offered(verdicts, new Resend(loop.nowNanos(), uplink.leader())));
        }
    }

    private void offerAgain(long now) {
        while (!offered.isEmpty() && offered.element().resend.isDue(now, uplink.leader())) {
            offered.remove().verdicts.stream()
                    .filter(verdict -> ledger.owed().contains(verdict.position()))
                    .forEach(this::onVerdict);
        }
    }
}
