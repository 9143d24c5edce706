package ringwatch.sim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.SenderView;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Intake;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.ChangeRequest;

/** The banks and operators. They send again, to any node, whatever was refused or has an unknown fate. */
final class Clients {
    /** After this long a client sends again, although its first request may still be answered. */
    private static final long PATIENCE_NANOS = Nanos.millis(1500);

    private final Scheduler scheduler;
    private final List<Host> hosts;
    private final Consumer<Seen> checkers;
    private final Map<Name, List<Outcome>> outcomes = new HashMap<>();

    /** Requests that are under way or waiting to be sent again. */
    private int busy;

    Clients(Scheduler scheduler, List<Host> hosts, Consumer<Seen> checkers) {
        this.scheduler = scheduler;
        this.hosts = hosts;
        this.checkers = checkers;
    }

    boolean areIdle() {
        return busy == 0;
    }

    /** What each try for an id was told, oldest first. */
    List<Outcome> outcomes(Name id) {
        return outcomes.getOrDefault(id, List.of());
    }

    /** Sends the transfers until each is acknowledged or in conflict. */
    void submit(Host host, List<Transfer> transfers) {
        var unsettled = new ArrayList<>(transfers);
        Runnable sendAgain = () -> {
            if (!unsettled.isEmpty()) {
                var rest = List.copyOf(unsettled);
                unsettled.clear();
                soon(() -> submit(scheduler.pick(hosts), rest));
            }
        };
        scheduler.after(PATIENCE_NANOS, sendAgain);
        submitOnce(host, transfers, settled -> {
            settled.forEach(unsettled::remove);
            sendAgain.run();
        });
    }

    /** {@code then} gets those that need not be sent again. */
    void submitOnce(Host host, List<Transfer> transfers, Consumer<List<Transfer>> then) {
        submitOnce(host, transfers, 0, then);
    }

    /** The node has read the request, and then been held up for so long. */
    void submitOnce(Host host, List<Transfer> transfers, long heldUpNanos, Consumer<List<Transfer>> then) {
        submitOnce("bank" + scheduler.between(1, 2), host, transfers, heldUpNanos, then);
    }

    void submitOnce(String bank, Host host, List<Transfer> transfers, long heldUpNanos, Consumer<List<Transfer>> then) {
        long sentNanos = scheduler.now();
        begin(transfers.stream().<Event>map(Event.Live::new).toList(), null);
        host.call(
                node -> {
                    // A large request's lines have their time from when each is let in, which no client can see.
                    boolean isPaced = transfers.size() > Intake.MAX_UNPACED;
                    checkers.accept(
                            new Seen.Taken(transfers, isPaced ? Health.NEVER - 1 : scheduler.now() - heldUpNanos));
                    // As the API does before it parses a request.
                    var cause = isPaced || transfers.isEmpty()
                            ? null
                            : node.intake()
                                    .refusal(
                                            bank,
                                            transfers.getFirst().id().toString().hashCode());
                    if (cause != null) {
                        return CompletableFuture.completedFuture(
                                Collections.<Outcome>nCopies(transfers.size(), new Outcome.Refused(cause)));
                    }
                    return node.intake().submit(bank, transfers, host.machine().monotonicNanos() - heldUpNanos);
                },
                answer -> {
                    var lines = answer.orElseGet(() -> Collections.nCopies(transfers.size(), new Outcome.Unknown()));
                    Checker.require(
                            lines.size() == transfers.size(), "An answer has one line for each transfer", lines);
                    for (int i = 0; i < lines.size(); i++) {
                        var transfer = transfers.get(i);
                        outcomes.computeIfAbsent(transfer.id(), _ -> new ArrayList<>())
                                .add(lines.get(i));
                        checkers.accept(new Seen.Answered(host.id, sentNanos, lines.size(), transfer, lines.get(i)));
                    }
                    busy--;
                    then.accept(IntStream.range(0, lines.size())
                            .filter(i -> !(lines.get(i) instanceof Outcome.Refused
                                    || lines.get(i) instanceof Outcome.Unknown))
                            .mapToObj(transfers::get)
                            .toList());
                });
    }

    /** Saves reference data, or with a chunk, imports. */
    void save(Host host, @Nullable Chunk chunk, List<Event> events) {
        begin(events, chunk);
        host.call(
                node -> chunk == null
                        ? node.intake().save(host.amendment(events))
                        : node.intake().load(chunk, host.amendment(events)),
                answer -> {
                    var receipt = answer.orElseGet(Receipt.Unknown::new);
                    checkers.accept(new Seen.Receipted(host.id, events, chunk, receipt));
                    busy--;
                    if (receipt instanceof Receipt.Refused
                            || receipt instanceof Receipt.Outdated
                            || receipt instanceof Receipt.Unknown) {
                        soon(() -> save(scheduler.pick(hosts), chunk, events));
                    }
                });
    }

    /** Sends a change once, as the API does. {@code then} is not run if the connection breaks. */
    void change(Host host, List<Event> events, SenderView view, Consumer<ChangeRequest.Result> then) {
        begin(events, null);
        host.call(
                node -> ChangeRequest.save(
                        node, events, host.amendment(events).author(), Precondition.NONE, view, Runnable::run),
                answer -> {
                    busy--;
                    answer.ifPresent(then);
                });
    }

    void lookUp(Host host, Name id) {
        long sentNanos = scheduler.now();
        busy++;
        host.call(node -> node.results().transfer(id), answer -> {
            busy--;
            answer.ifPresent(result -> checkers.accept(new Seen.LookedUp(host.id, sentNanos, id, result)));
        });
    }

    private void begin(List<Event> events, @Nullable Chunk chunk) {
        busy++;
        checkers.accept(new Seen.Sent(events, chunk));
    }

    private void soon(Runnable retry) {
        busy++;
        scheduler.after(scheduler.between(Nanos.millis(10), Nanos.millis(400)), () -> {
            busy--;
            retry.run();
        });
    }
}
