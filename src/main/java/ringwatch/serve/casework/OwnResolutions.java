package ringwatch.serve.casework;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import ringwatch.base.loop.Loop;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Rules;
import ringwatch.cluster.ledger.Approvals;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.Author;
import ringwatch.pipeline.ingest.Intake;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.query.Read;

/**
 * One round of the releases and rejections that the cluster makes by itself. They are ordinary actions under their standings'
 * preconditions, so another node, or an analyst at the same moment, does no harm. Owned by the front loop.
 *
 * @param <T> how its caller knows a transfer
 */
public final class OwnResolutions<T> {
    /** The node's parts that it works through. */
    public record Host(Loop front, Ledger ledger, Intake intake, Supplier<String> folderTokenHash) {}

    /** The standings of those that still exist, and those that the read did not get to. */
    record Found<T>(List<Standing> standings, List<T> unread) {}

    private final Host host;
    private final Rules rules;
    private final ToLongFunction<T> positionOf;
    private final Function<List<T>, CompletableFuture<Read<Found<T>>>> read;
    private final Function<Standing, Ruling> rule;
    private final Set<Long> staying = new HashSet<>();
    private final List<Precondition> causesOfStaying = new ArrayList<>();
    private boolean mayEndUnseen;
    private boolean hasFailed;

    /** @param rules those that the rule goes by. It fails once others are in force */
    OwnResolutions(
            Host host,
            Rules rules,
            ToLongFunction<T> positionOf,
            Function<List<T>, CompletableFuture<Read<Found<T>>>> read,
            Function<Standing, Ruling> rule) {
        this.host = host;
        this.rules = rules;
        this.positionOf = positionOf;
        this.read = read;
        this.rule = rule;
    }

    /** False if it broke off, so that all must be tried again. */
    CompletionStage<Boolean> resolve(List<T> transfers) {
        return new Halving<T>(this::tryOnce, this::giveUp).save(transfers).thenApply(_ -> !hasFailed);
    }

    /** Whether it still waits, and the rule may yet allow it. */
    boolean stays(T transfer) {
        return staying.contains(positionOf.applyAsLong(transfer));
    }

    /** While this holds, the rule would allow none of those that stay. Empty if no precondition can tell. */
    Optional<Precondition> stayWhile() {
        return Optional.of(Precondition.allOf(causesOfStaying)).filter(_ -> !mayEndUnseen);
    }

    private void giveUp(T transfer) {
        staying.add(positionOf.applyAsLong(transfer));
        mayEndUnseen = true;
    }

    /** Gives those that must be judged again. */
    private CompletionStage<List<T>> tryOnce(List<T> transfers) {
        if (hasFailed) {
            return completedFuture(List.of());
        }
        return read.apply(transfers)
                .thenComposeAsync(
                        answer -> answer instanceof Read.Found<Found<T>>(var found)
                                        && host.ledger.policy().rules().version() == rules.version()
                                ? judge(transfers, found.standings)
                                        .thenApply(left -> Stream.concat(left.stream(), found.unread.stream())
                                                .toList())
                                : completedFuture(fail()),
                        host.front);
    }

    private CompletionStage<List<T>> judge(List<T> transfers, List<Standing> standings) {
        var byPosition = transfers.stream().collect(Collectors.toMap(positionOf::applyAsLong, each -> each));
        var offered = new ArrayList<T>();
        var events = new ArrayList<Event>();
        var sameRules = Precondition.at(host.ledger.lastPosition(), new Precondition.Thing.AllRules());
        var preconditions = new ArrayList<>(List.of(sameRules));
        for (var standing : standings) {
            var transfer = byPosition.get(standing.file().position());
            if (transfer == null) {
                continue; // Its id has gone to a later transfer.
            }
            var ruling = rule.apply(standing);
            if (ruling instanceof Ruling.Allowed(var action)) {
                offered.add(transfer);
                events.add(new Event.Acted(action));
                var unchanged = standing.unattendedPrecondition(action.verb());
                // No alert speaks against a rejection.
                preconditions.add(
                        action.verb() == Action.Verb.RELEASE
                                ? unchanged
                                : unchanged.without(Precondition.Thing.Alerts.class));
            } else if (!ruling.equals(new Ruling.Spared(Ruling.Cause.NOT_WAITING))) {
                staying.add(standing.file().position());
                // A confirmation elsewhere ends no dispute. A request can end with no write.
                causesOfStaying.addAll(List.of(sameRules, standing.precondition(Action.Verb.REJECT)));
                mayEndUnseen |=
                        standing.requests().stream().anyMatch(each -> each.status() == Approvals.Status.WAITING);
            }
        }
        return events.isEmpty() ? completedFuture(List.of()) : save(offered, events, Precondition.allOf(preconditions));
    }

    /** It needs no barrier: no sender can hang up, and what a node that is behind has read fails its precondition. */
    private CompletionStage<List<T>> save(List<T> offered, List<Event> events, Precondition unchanged) {
        var author = new Author(host.folderTokenHash.get(), host.front.nowNanos(), () -> true);
        return host.intake
                .save(new Amendment(events, author, unchanged, true))
                .thenApplyAsync(
                        receipt -> switch (receipt) {
                            case Receipt.Stored _ -> List.of();
                            case Receipt.Outdated _, Receipt.TooLarge _ -> offered;
                            default -> fail();
                        },
                        host.front);
    }

    private List<T> fail() {
        hasFailed = true;
        return List.of();
    }
}
