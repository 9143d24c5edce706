package ringwatch.pipeline.check.pass;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Passage.Shape;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Subject;
import ringwatch.pipeline.check.Agenda;
import ringwatch.pipeline.check.grade.Activity;
import ringwatch.pipeline.check.grade.Twins;
import ringwatch.pipeline.check.trail.FlowCheck;
import ringwatch.store.Edge;

/**
 * Judges a transfer that its {@link Screen} did not rule out. One round reads its parts. Only an unusual span that is neither sent
 * abroad nor a funnel takes up to two more, for a relay and a gathering. Receipts that may be twins take another.
 */
final class PassSearch {
    private static final int SHARE_OF_ABROAD_AND_FUNNEL = 5;
    private static final int SHARE_OF_RELAY_AND_GATHER = 2;
    private static final int GATHERED_PAYERS = 3;

    private final Keys keys;
    private final Subject subject;
    private final Agenda agenda;
    private final Undoings undoings;
    private final Parts parts;
    private final long windowStart;
    private final Map<Part, Parts> feeds = new HashMap<>();
    private final List<Part> recentReceipts = new ArrayList<>();
    private BigInteger earlierIncome = BigInteger.ZERO;
    private Receipts.@Nullable Found payee;

    /** Takes the edges of the transfer's other parts. */
    PassSearch(Keys keys, Subject subject, Agenda agenda, Undoings undoings, List<Edge> others) {
        this.keys = keys;
        this.subject = subject;
        this.agenda = agenda;
        this.undoings = undoings;
        this.parts = Parts.ofJudged(keys, subject, agenda, undoings, others);
        this.windowStart =
                Parts.windowStart(subject.transfer(), subject.policy().rules());
    }

    void begin() {
        var transfer = subject.transfer();
        long half = Activity.leastCountedAt(transfer.amountMinor());
        agenda.ask(
                keys.shard(transfer.payee()),
                Receipts.before(transfer, subject, transfer.payee(), half, transfer.timeMicros()),
                found -> payee = found);
        agenda.defer(this::onPartsRead);
    }

    private void onPartsRead() {
        var rules = subject.policy().rules();
        var standing = parts.spans(rules.passMinMinor(), false);
        var holding = standing.isEmpty() ? parts.spans(rules.passMinMinor(), true) : standing;
        if (holding.isEmpty()) {
            return;
        }
        var anyEvidence = evidence(holding.getFirst(), Shape.NONE, List.of());
        if (!rules.graded()) {
            agenda.finish(anyEvidence);
            return;
        }
        parts.weighEarlier(agenda, subject);
        agenda.defer(() -> grade(standing, anyEvidence));
    }

    private void grade(List<Span> standing, Evidence anyEvidence) {
        var rules = subject.policy().rules();
        var unusual = standing.stream()
                .filter(span -> !rules.isBelowFloor(Reason.PASS_THROUGH, subject.transfer()) && parts.isUnusual(span))
                .toList();
        readFurther(unusual.stream()
                .takeWhile(span -> shapeAlone(span).isEmpty())
                .filter(span -> span.givesPayeeOneIn(SHARE_OF_RELAY_AND_GATHER))
                .toList());
        agenda.defer(() -> agenda.finish(unusual.stream()
                .flatMap(span -> ifStrong(span).stream())
                .findFirst()
                .orElse(anyEvidence.asWeak())));
    }

    private void readFurther(List<Span> spans) {
        spans.forEach(
                span -> feeds.computeIfAbsent(span.feed(), feed -> Parts.of(keys, subject, agenda, undoings, feed)));
        var receipts = Objects.requireNonNull(payee);
        if (spans.isEmpty()
                || receipts.isExempt()
                || receipts.areTooMany()
                || receipts.edges().stream().filter(this::isInWindow).count() < GATHERED_PAYERS) {
            return;
        }
        Twins.among(agenda, subject, Twins.alike(receipts.edges()), twins -> {
            var once = twins.once(receipts.edges());
            if (once.size() <= Parts.MOST) {
                earlierIncome = Part.sumOfEdges(
                        once.stream().filter(edge -> !isInWindow(edge)).toList());
                Part.read(
                        agenda,
                        subject,
                        undoings,
                        once.stream().filter(this::isInWindow).toList(),
                        recentReceipts::add);
            }
        });
    }

    /** The shapes that need no further transfers. */
    private Optional<Shape> shapeAlone(Span span) {
        if (!span.givesPayeeOneIn(SHARE_OF_ABROAD_AND_FUNNEL)) {
            return Optional.empty();
        } else if (span.isFunnel()) {
            return Optional.of(Shape.FUNNEL);
        }
        return Optional.of(Shape.ABROAD)
                .filter(_ -> FlowCheck.paysHighRisk(
                        subject, Objects.requireNonNull(payee).country()));
    }

    /** Takes an unusual span. */
    private Optional<Evidence> ifStrong(Span span) {
        var alone = shapeAlone(span);
        if (alone.isPresent() || !span.givesPayeeOneIn(SHARE_OF_RELAY_AND_GATHER)) {
            return alone.map(shape -> evidence(span, shape, List.of()));
        }
        var before = Objects.requireNonNull(feeds.get(span.feed()));
        return before.spans(1, false).stream()
                .filter(before::isUnusual)
                .findFirst()
                .map(relayed -> evidence(span, Shape.RELAY, relayed.parts().toList()))
                .or(() -> Optional.of(gathered())
                        .filter(this::isGathering)
                        .map(used -> evidence(span, Shape.GATHER, used)));
    }

    private List<Part> gathered() {
        return recentReceipts.stream()
                .filter(part -> !part.isUndone()
                        && part.payee().equals(subject.transfer().payee()))
                .toList();
    }

    private boolean isGathering(List<Part> gathered) {

        return gathered.stream().map(Part::payer).distinct().count() >= GATHERED_PAYERS
                && Part.sum(gathered).compareTo(earlierIncome) > 0;
    }

    private boolean isInWindow(Edge edge) {
        return edge.timeMicros() >= windowStart;
    }

    private Evidence evidence(Span span, Shape shape, List<Part> used) {
        var transfer = subject.transfer();
        var ids = Stream.concat(span.parts(), used.stream())
                .sorted(Part.IN_TIME)
                .map(part -> part.transfer().id())
                .distinct()
                .toList();
        return new Evidence(
                        Reason.PASS_THROUGH,
                        ids,
                        List.of(transfer.payer(), transfer.payee()),
                        List.of(),
                        subject.position())
                .with(span.asPassage(shape));
    }
}
