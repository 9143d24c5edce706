package ringwatch.pipeline.check.trail;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.List;
import java.util.function.ToLongFunction;
import ringwatch.base.model.Name;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.store.Ref;

/**
 * What a search is about: the judged transfer, with its accounts as numbers, and the rules that limit trails.
 *
 * @param position known legs count only through this one, which after a head start is the base
 * @param window the most microseconds from a first leg to a last
 * @param barred accounts that no trail may enter
 */
record Scope(
        long forgottenThrough,
        long position,
        long payer,
        long payee,
        long amount,
        long time,
        long window,
        LongSet barred) {
    Scope {
        window = Math.min(window, Transfer.MAX_TIME_MICROS);
    }

    static Scope of(Subject subject, long window, List<Name> barred, Graph graph) {
        var numbers = barred.isEmpty()
                ? LongSets.emptySet()
                : LongOpenHashSet.toSet(barred.stream().mapToLong(graph::number));
        return of(subject, window, numbers, graph::number);
    }

    static Scope of(Subject subject, long window, LongSet barred, ToLongFunction<Name> number) {
        var transfer = subject.transfer();
        return new Scope(
                subject.forgottenThrough(),
                subject.position(),
                number.applyAsLong(transfer.payer()),
                number.applyAsLong(transfer.payee()),
                transfer.amountMinor(),
                transfer.timeMicros(),
                window,
                barred);
    }

    boolean sees(long ref) {
        return Ref.position(ref) > forgottenThrough && Ref.position(ref) <= position;
    }

    boolean hasWindow() {
        return window < Transfer.MAX_TIME_MICROS;
    }

    /** The last trail time that a trail can reach without crossing a seam. */
    long horizon(Heading heading) {
        return Math.min(heading.time(time) + window, Transfer.MAX_TIME_MICROS);
    }

    /** Where trails of this heading would close a ring. */
    long goal(Heading heading) {
        return heading == Heading.FORWARD ? payer : payee;
    }
}
