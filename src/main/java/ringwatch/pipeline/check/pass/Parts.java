package ringwatch.pipeline.check.pass;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.check.Agenda;
import ringwatch.pipeline.check.grade.Activity;
import ringwatch.pipeline.check.grade.Twins;
import ringwatch.store.Edge;
import ringwatch.store.Selection;

/** One payment's parts, and its payer's receipts before them. Its spans may be asked for once the agenda has nothing else to do. */
final class Parts {
    static final int MOST = 64;

    /** A part is at least one in so many of the payment. */
    private static final int SMALLEST_SHARE = 50;

    private final Part payment;
    private final List<Part> all = new ArrayList<>();
    private List<Edge> edges = List.of();
    private Receipts.@Nullable Found earlier;

    /** The earlier receipts, each payment once. Null if they are too many, or their twins were not read. */
    private @Nullable List<Edge> earlierOnce;

    private Parts(Keys keys, Subject subject, Agenda agenda, Part payment) {
        this.payment = payment;
        var transfer = payment.transfer();
        long before = windowStart(transfer, subject.policy().rules()) - 1;
        agenda.ask(
                keys.shard(payment.payer()),
                Receipts.before(transfer, subject, payment.payer(), leastAmount(transfer.amountMinor()), before),
                found -> earlier = found);
    }

    /** Takes the edges of its other parts. */
    static Parts ofJudged(Keys keys, Subject subject, Agenda agenda, Undoings undoings, List<Edge> others) {
        var parts = new Parts(keys, subject, agenda, new Part(subject.transfer(), subject.position(), false, false));
        parts.all.add(parts.payment);
        parts.edges = others;
        Part.read(agenda, subject, undoings, others, parts.all::add);
        return parts;
    }

    /** Of an earlier payment, as the judged transfer sees them. */
    static Parts of(Keys keys, Subject subject, Agenda agenda, Undoings undoings, Part payment) {
        var parts = new Parts(keys, subject, agenda, payment);
        var activity = new Activity(
                keys.key(payment.payer()),
                leastAmount(payment.transfer().amountMinor()),
                windowStart(payment.transfer(), subject.policy().rules()),
                payment.time(),
                Selection.Order.ANY,
                MOST + 1,
                subject.forgottenThrough(),
                subject.position(),
                0);
        agenda.ask(keys.shard(payment.payer()), activity, found -> {
            if (Twins.leastPayments(found.edges()) <= MOST) {
                parts.edges = found.edges();
                Part.read(agenda, subject, undoings, found.edges(), parts.all::add);
                parts.weighEarlier(agenda, subject);
            }
        });
        return parts;
    }

    /** Needed before a span is found unusual. An earlier receipt may also be the twin of a part that was stamped. */
    void weighEarlier(Agenda agenda, Subject subject) {
        var receipts = Objects.requireNonNull(earlier);
        if (receipts.areTooMany() || receipts.isExempt()) {
            return;
        }
        var both = Stream.concat(receipts.edges().stream(), edges.stream()).toList();
        var amounts = receipts.edges().stream().map(Edge::amountMinor).collect(Collectors.toSet());
        var alike = Twins.alike(both.stream()
                .filter(edge -> amounts.contains(edge.amountMinor()))
                .toList());
        Twins.among(agenda, subject, alike, twins -> {
            if (twins.once(receipts.edges()).size() <= MOST) {
                earlierOnce = twins.once(both).stream()
                        .filter(receipts.edges()::contains)
                        .toList();
            }
        });
    }

    static long leastAmount(long amount) {
        return Math.ceilDiv(amount, SMALLEST_SHARE);
    }

    static long windowStart(Transfer transfer, Rules rules) {
        return Math.max(0, transfer.timeMicros() - rules.passWindowMicros());
    }

    /** Those that pass on at least so much, the earliest first. */
    List<Span> spans(long leastIncome, boolean withUndone) {
        var once = Part.withoutTwins(all).toList();
        if (Objects.requireNonNull(earlier).isExempt() || once.size() > MOST) {
            return List.of();
        }
        var account = payment.payer();
        var counted =
                once.stream().filter(part -> withUndone || !part.isUndone()).toList();
        // By name, since two accounts may share a key.
        var in = counted.stream()
                .filter(part -> part.payee().equals(account) && part.time() < payment.time())
                .toList();
        var out = counted.stream().filter(part -> part.payer().equals(account)).toList();
        return in.stream()
                .mapToLong(Part::time)
                .distinct()
                .sorted()
                .mapToObj(start -> spanFrom(start, in, out))
                .filter(span -> span.income().compareTo(BigInteger.valueOf(leastIncome)) >= 0 && span.passesMoneyOn())
                .toList();
    }

    boolean isUnusual(Span span) {
        return earlierOnce != null && span.income().compareTo(Part.sumOfEdges(earlierOnce)) > 0;
    }

    private Span spanFrom(long start, List<Part> allIn, List<Part> allOut) {
        var in = allIn.stream().filter(part -> part.time() >= start).toList();
        var out = allOut.stream().filter(part -> part.time() > start).toList();
        var toPayee = out.stream().filter(part -> part.payee().equals(payment.payee()));
        return new Span(in, out, Part.sum(in), Part.sum(toPayee.toList()));
    }
}
