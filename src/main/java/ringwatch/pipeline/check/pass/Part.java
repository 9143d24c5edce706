package ringwatch.pipeline.check.pass;

import java.math.BigInteger;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import ringwatch.base.model.Name;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.base.model.Twin;
import ringwatch.pipeline.check.Agenda;
import ringwatch.pipeline.check.grade.Standing;
import ringwatch.store.Edge;
import ringwatch.store.Ref;

/** A transfer whose names and standing have been read. */
record Part(Transfer transfer, long position, boolean isUndone, boolean isImported) {
    static final Comparator<Part> IN_TIME = Comparator.comparingLong(Part::time).thenComparingLong(Part::position);

    /** All in one round. */
    static void read(Agenda agenda, Subject subject, Undoings undoings, List<Edge> edges, Consumer<Part> each) {
        edges.stream()
                .mapToLong(Edge::ref)
                .distinct()
                .forEach(ref -> Standing.read(
                        agenda,
                        subject,
                        ref,
                        undoings.surelyStands(Ref.position(ref), subject.position())
                                ? Ref.position(ref)
                                : subject.position(),
                        read -> each.accept(
                                new Part(read.transfer(), Ref.position(ref), read.isUndone(), read.isImported()))));
    }

    /** Each payment once, though it may be stored with a {@link Twin}. */
    static Stream<Part> withoutTwins(List<Part> parts) {
        return parts.stream()
                .filter(part -> !part.isImported
                        || parts.stream().noneMatch(other -> part.asTwin().givesWayTo(other.asTwin())));
    }

    static BigInteger sum(Collection<Part> parts) {
        return sum(parts.stream().mapToLong(part -> part.transfer.amountMinor()));
    }

    static BigInteger sumOfEdges(Collection<Edge> edges) {
        return sum(edges.stream().mapToLong(Edge::amountMinor));
    }

    /** Dozens of the largest amounts do not fit a long. */
    private static BigInteger sum(LongStream amountsMinor) {
        return amountsMinor.mapToObj(BigInteger::valueOf).reduce(BigInteger.ZERO, BigInteger::add);
    }

    long time() {
        return transfer.timeMicros();
    }

    Name payer() {
        return transfer.payer();
    }

    Name payee() {
        return transfer.payee();
    }

    private Twin asTwin() {
        return new Twin(transfer, isImported);
    }
}
