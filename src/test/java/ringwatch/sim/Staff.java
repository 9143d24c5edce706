package ringwatch.sim;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.Blueprint;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Action;
import ringwatch.base.model.ApprovalRequest;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Rules;
import ringwatch.base.model.SignedChange;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.Author;
import ringwatch.pipeline.ingest.Intake;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.ApprovalAnswer;
import ringwatch.serve.OutcomeRequest;
import ringwatch.serve.Service;
import ringwatch.serve.casework.Viewpoint;
import ringwatch.serve.query.Read;
import ringwatch.serve.query.Results;

/** People with tokens, who work through any node as the API does, and send again what gets no answer. */
final class Staff {
    private static final long RETRY_NANOS = Nanos.millis(50);

    private final SimulatedCluster cluster;
    private int busy;

    Staff(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    boolean isIdle() {
        return busy == 0;
    }

    Grant hire(String name, Grant.Role role) {
        var grant = new Grant("token of " + name, name, role);
        save(null, new Event.TokenGranted(grant));
        return grant;
    }

    /** Waits for a sure answer. With no grant it is the token of the cluster's folder. */
    Receipt save(@Nullable Grant by, Event... events) {
        return await(then -> saveSoon(by, List.of(events), then));
    }

    void saveSoon(@Nullable Grant by, List<Event> events, Consumer<Receipt> then) {
        keepTrying(
                (host, node) -> {
                    host.observer.accept(new Seen.Sent(events, null));
                    return node.intake().save(new Amendment(events, author(host, by)));
                },
                receipt -> !(receipt instanceof Receipt.Refused
                        || receipt instanceof Receipt.Unknown
                        || receipt instanceof Receipt.Outdated),
                then);
    }

    ApprovalAnswer.Fate answer(Grant by, ApprovalRequest request, boolean approves) {
        return await(then -> answerSoon(by, request, approves, then));
    }

    void answerSoon(Grant by, ApprovalRequest request, boolean approves, Consumer<ApprovalAnswer.Fate> then) {
        keepTrying(
                (host, node) -> new ApprovalAnswer(
                                node, by, author(host, by), approves, Viewpoint.blind(by.name()), Runnable::run)
                        .give(request.id()),
                fate -> !(fate instanceof ApprovalAnswer.Fate.Failed),
                then);
    }

    <T> T read(Function<Service, CompletableFuture<Read<T>>> query) {
        Read<T> read = await(then -> keepTrying((_, node) -> query.apply(node), Read.Found.class::isInstance, then));
        return ((Read.Found<T>) read).value();
    }

    /** The whole feed, in small pages from any nodes. */
    List<SignedChange> changes() {
        var all = new ArrayList<SignedChange>();
        for (var page = changesAfter(0); !page.items().isEmpty(); page = changesAfter(page.next())) {
            all.addAll(page.items());
        }
        return all;
    }

    List<ApprovalRequest> waiting() {
        return read(node -> node.casework().oversight().requests(0, 10_000)).items();
    }

    /** The actions that resolved or would have resolved a transfer, as the log has them. */
    List<Action> resolutionsOf(Transfer transfer) {
        return cluster.witness.saved.stream()
                .flatMap(saved -> saved.event() instanceof Event.Acted(var action) ? Stream.of(action) : Stream.empty())
                .filter(action ->
                        action.verb().resolvesTransfer() && action.subject().equals(transfer.id()))
                .toList();
    }

    Event resolution(Grant by, Action.Verb verb, Transfer transfer) {
        long position = cluster.witness.first(transfer.id()).orElseThrow().position();
        return new Event.Acted(new Action(Action.Target.TRANSFER, transfer.id(), verb, by.name(), 1, "why", 0, 0)
                .forTransferAt(position)
                .ofAmount(transfer.amountMinor()));
    }

    /** A bank's outcomes and reports. The node makes their events, so the checkers learn of each as it is offered. */
    static CompletableFuture<List<OutcomeRequest.Fate>> tell(Host host, Service node, List<OutcomeRequest.Line> lines) {
        return tell(host, node, lines, OutcomeRequest.ANYHOW, Runnable::run);
    }

    static CompletableFuture<List<OutcomeRequest.Fate>> tell(
            Host host,
            Service node,
            List<OutcomeRequest.Line> lines,
            Supplier<CompletionStage<Precondition>> right,
            Executor executor) {
        var intake = proxy(Intake.class, (_, _, arguments) -> {
            var amendment = (Amendment) arguments[0];
            host.observer.accept(new Seen.Sent(amendment.events(), null));
            return node.intake().save(amendment).thenApply(receipt -> {
                host.observer.accept(new Seen.Receipted(host.id, amendment.events(), null, receipt));
                return receipt;
            });
        });
        var watched = proxy(
                Service.class,
                (_, method, arguments) -> method.getName().equals("intake") ? intake : method.invoke(node, arguments));
        return OutcomeRequest.save(
                watched, lines, new Grant("", "north", Grant.Role.BANK), author(host, null), right, executor);
    }

    private static <T> T proxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    static Event rule(Rules.Field field, long value) {
        var others = Rules.first(5, Blueprint.DEFAULT_CURRENCY); // So that a cluster of either format takes it.
        return new Event.RulesChanged(others.with(field, value), List.of(field));
    }

    static Author author(Host host, @Nullable Grant by) {
        return new Author(
                by == null ? host.config.adminTokenHash() : by.tokenHash(),
                host.machine().monotonicNanos(),
                () -> true);
    }

    <T> void keepTrying(BiFunction<Host, Service, CompletableFuture<T>> call, Predicate<T> isSure, Consumer<T> then) {
        busy++;
        var host = cluster.scheduler.pick(cluster.hosts);
        host.call(node -> call.apply(host, node), answer -> {
            if (answer.filter(isSure).isPresent()) {
                busy--;
                then.accept(answer.get());
            } else {
                cluster.scheduler.after(RETRY_NANOS, () -> {
                    busy--;
                    keepTrying(call, isSure, then);
                });
            }
        });
    }

    <T> T await(Consumer<Consumer<T>> work) {
        var answers = new ArrayList<T>();
        work.accept(answers::add);
        cluster.runUntil("it is answered", () -> !answers.isEmpty());
        return answers.getFirst();
    }

    private Results.Page<SignedChange> changesAfter(long after) {
        return read(node -> node.casework().oversight().changes(after, 37));
    }
}
