package ringwatch.tools.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import ringwatch.base.model.Rules;
import ringwatch.client.CallFailed;
import ringwatch.tools.audit.EvidenceCheck;
import ringwatch.tools.audit.Faults;
import ringwatch.tools.audit.Records;
import ringwatch.tools.audit.ShownAlert;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Part;

/** One run at one rate: sends, watches the alerts and the backlog, and then checks the answers. */
public final class Trial {
    /** Long past the 5 s in which alerts are due, so that a late one is told apart from a lost one. */
    private static final Duration SETTLE_PATIENCE = Duration.ofSeconds(60);

    /** With this much traffic unanswered, a run has missed. */
    static final Duration FAR_BEHIND = Duration.ofSeconds(5);

    private static final long NANOS_PER_SECOND = 1_000_000_000;
    private static final Executor OWN_THREAD =
            task -> Thread.ofPlatform().name("bench").daemon().start(task);

    private final Records records;
    private final Banks banks;
    private final Answers answers;
    private final Duration giveUpBehind;
    private final Faults wrong = new Faults();
    private final Faults errors = new Faults();
    private volatile long owedChecks;
    private boolean isSending = true;

    public Trial(Records records, Meridian meridian, Schedule schedule) {
        this(records, Banks.none(records.client()), meridian, schedule, FAR_BEHIND);
    }

    Trial(Records records, Banks banks, Meridian meridian, Schedule schedule, Duration giveUpBehind) {
        this.giveUpBehind = giveUpBehind;
        this.records = records;
        this.banks = banks;
        this.answers = new Answers(meridian, schedule);
    }

    /**
     * Returns when all is sent and checked.
     *
     * @param delay until the first request is due
     * @param approvals how many to check with an independent search
     */
    public Report run(Duration delay, int approvals, Consumer<Second> progress) {
        try (var requests = new Requests(records, banks, answers.meridian, answers.schedule)) {
            return run(requests, delay, approvals, progress);
        }
    }

    private Report run(Requests requests, Duration delay, int approvals, Consumer<Second> progress) {
        long calledNanos = System.nanoTime();
        var rules = records.rules();
        long alertsBefore = records.totals().alerts();
        long startNanos = Math.max(System.nanoTime(), calledNanos + delay.toNanos());
        var sender = new Sender(requests, answers, startNanos, errors);
        var follower = new AlertFollower(records, answers, alertsBefore, startNanos, wrong);
        long refusedEarlier = banks.client().refusals();
        var sending = CompletableFuture.supplyAsync(() -> sender.run(giveUpBehind), OWN_THREAD);
        var following = CompletableFuture.runAsync(follower::run, OWN_THREAD);
        var seconds = watch(sender, sending, startNanos, refusedEarlier, progress);
        long owedAtEnd = 0;
        var checks = new Report.Checks(new PlantScores(), new Innocents(), 0, Approvals.Checked.NONE, 0, wrong);
        try {
            var totals = records.settledTotals(SETTLE_PATIENCE);
            owedAtEnd = totals.owedChecks();
            follower.stopAfter(totals.alerts());
            following.join();
            checks = check(rules, follower.sample(), approvals);
        } catch (CallFailed | CompletionException unread) {
            follower.stopAfter(0);
            errors.add("the answers could not be checked: " + unread.getMessage());
        }
        return new Report(
                answers.schedule,
                sending.join(),
                sender.measured(),
                seconds,
                sender.lateMicros(),
                follower.delayMillis(),
                owedAtEnd,
                checks,
                errors);
    }

    /** For the listener of {@link #run}: false once all is sent, or the client has given up. */
    boolean isSending() {
        return isSending;
    }

    private Report.Checks check(Rules rules, List<ShownAlert> sample, int approvals) {
        // The checks of approvals and of strength have the whole history.
        boolean forgetsEdges = records.forgetsEdges();
        int searches = forgetsEdges ? 0 : approvals;
        var marking = new Marking(answers, rules, forgetsEdges, wrong);
        marking.checkAlertsMatchRows();
        marking.checkResends();
        var countries = answers.meridian.events(Part.HIGH_RISK).toList();
        var bustle = new Bustle(answers, rules, searches == 0 ? List.of() : sample);
        var evidence = EvidenceCheck.ofRecentAlerts(records, rules, countries, bustle::around);
        Records.checkEach(sample, alert -> evidence.fault(alert).ifPresent(wrong::add));
        return new Report.Checks(
                marking.scorePlants(),
                marking.countInnocents(),
                sample.size() - evidence.unchecked(),
                new Approvals(answers, searches).check(rules, wrong),
                new PassedOn(
                                answers,
                                rules,
                                Math.clamp((long) PassedOn.FOR_EACH_SEARCH * searches, 0, Integer.MAX_VALUE))
                        .check(index -> Banks.find(records, answers.meridian, index), wrong),
                wrong);
    }

    private List<Second> watch(
            Sender sender,
            CompletableFuture<Boolean> sending,
            long startNanos,
            long refusedEarlier,
            Consumer<Second> progress) {
        var seconds = new ArrayList<Second>();
        var asking = CompletableFuture.<Void>completedFuture(null);
        long sentBefore = 0;
        long refusedBefore = refusedEarlier;
        boolean isLast = false;
        for (int number = 1; !isLast; number++) {
            Sender.parkUntil(startNanos + number * NANOS_PER_SECOND);
            // Asked before the counts are taken, so that no answer comes after the last second's.
            isLast = sending.isDone();
            boolean warmUp = number <= answers.schedule.warmUp().toSeconds();
            long sent = sender.sent();
            long refused = banks.client().refusals();
            seconds.add(new Second(
                    number,
                    warmUp,
                    sent - sentBefore,
                    sender.takeSecond(),
                    refused - refusedBefore,
                    sender.waiting(),
                    owedChecks));
            isSending = sender.isSending();
            progress.accept(seconds.getLast());
            sentBefore = sent;
            refusedBefore = refused;
            if (asking.isDone()) {
                asking = CompletableFuture.runAsync(
                        () -> owedChecks = records.totals().owedChecks(), OWN_THREAD);
            }
        }
        return seconds;
    }
}
