package ringwatch.cluster.log.ratis;

import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A {@link Link} to each member that this one has called. */
final class MemberLinks {
    private final Context context;

    /** Owned by the loop. */
    private final Map<Integer, Link> links = new HashMap<>();

    private final Map<Integer, RoundTrip> roundTrips = new HashMap<>();

    /** The nodes whose release has {@link Holders}. */
    private final BitSet counting = new BitSet();

    MemberLinks(Context context) {
        this.context = context;
    }

    /** On the loop. The log's own address for a member is the last resort, since earlier releases let a wrong one in. */
    Link link(Seat seat) {
        return links.computeIfAbsent(
                seat.node(),
                node -> new Link(
                        context.loop(),
                        Seat.find(context.knownNodes(), node).orElse(seat),
                        new Message.Hello(context.config().id().toString(), context.node(), seat.node()),
                        context.tls()));
    }

    /** On the loop: a member has called. */
    void onGreeted(Message.Hello hello) {
        var formats = hello.formats();
        counting.set(hello.from(), formats != null && formats.newest() >= Message.Synced.FORMAT);
    }

    /** On the loop. Where nodes take turns on too few cores, more messages would only make commits later. */
    void tell(Seat seat, Message.Synced word) {
        if (counting.get(seat.node()) && Settings.NODES_PER_CORE == 1) {
            link(seat).tell(word);
        }
    }

    /** On the loop. */
    void tick() {
        var stall = context.timers().stretched(Link.STALL);
        links.values().forEach(link -> link.tick(stall));
    }

    /** On the loop. */
    void fitTimersTo(List<Seat> others) {
        context.timers()
                .onRoundTrips(
                        others.stream()
                                .flatMap(seat -> Stream.ofNullable(roundTrips.get(seat.node())))
                                .flatMap(trip -> trip.lately().stream()),
                        (others.size() + 1) / 2);
    }

    /** From any thread. The answer is a refusal if none comes in time. */
    CompletableFuture<Message> call(Seat seat, Message message, Duration patience) {
        var answer = new CompletableFuture<Message>();
        context.loop().execute(() -> {
            var _ = timedCall(seat, message).thenAccept(answer::complete);
        });
        return answer.completeOnTimeout(
                new Message.Refused("No answer in time"), patience.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** From any thread. Completes with nothing if the member does not answer. */
    CompletableFuture<Optional<GuardReport>> ask(Seat seat, long fence) {
        context.loop().execute(() -> callTheRoll(seat));
        return call(seat, new Message.Ask(fence, context.incarnations().present()), Settings.CALL_TIMEOUT)
                .thenApply(answer ->
                        answer instanceof Message.Reported(var report) ? Optional.of(report) : Optional.empty());
    }

    /** On the loop, before a node's question is answered. */
    void onAsked(int node, Message.Ask ask) {
        context.onAsked(node, ask);
        Seat.find(context.knownNodes(), node).ifPresent(this::callTheRoll);
    }

    /** On the loop. */
    void callTheRoll(Seat seat) {
        var heard = context.incarnations().onCalling(seat.node());
        var _ = timedCall(seat, new Message.RollCall()).thenAccept(answer -> {
            if (answer instanceof Message.Present(long incarnation)) {
                heard.accept(incarnation);
            }
        });
    }

    private CompletableFuture<Message> timedCall(Seat seat, Message message) {
        long sentNanos = System.nanoTime();
        return link(seat).call(message).thenApply(answer -> {
            if (answer instanceof Message.Present || answer instanceof Message.Vote) {
                roundTrips
                        .computeIfAbsent(seat.node(), _ -> new RoundTrip())
                        .onAnswer(Duration.ofNanos(System.nanoTime() - sentNanos));
            }
            return answer;
        });
    }
}
