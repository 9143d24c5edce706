package ringwatch.pipeline.check.mule.filter;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import ringwatch.base.memory.HeapBudget;

/**
 * Keeps answers for a few seconds, since every node loads the same things at about the same time. It holds a young and an
 * old set, and drops the old one as time passes or the young one fills. Safe from any thread.
 */
final class SharedAnswers {
    /** Of a set, in names. Each stands for about 100 bytes. */
    private static final long MAX_WEIGHT = HeapBudget.SHARED_NAMES.bound();

    private static final int KEY_WEIGHT = 3;

    private record Kept(Object answer, long position) {}

    private final int lifeNotices;
    private final AtomicLong weight = new AtomicLong();
    private volatile Map<Object, Kept> young = new ConcurrentHashMap<>();
    private volatile Map<Object, Kept> old = Map.of();
    private int age;

    SharedAnswers(int lifeNotices) {
        this.lifeNotices = lifeNotices;
    }

    /** An answer as of {@code since} or later, or else a new one as of {@code position}. */
    @SuppressWarnings({"unchecked", "ReferenceEquality"}) // Each kind of key has one kind of answer.
    <A> A answer(Object key, long since, long position, Supplier<A> read, ToIntFunction<A> weightOf) {
        var kept = young.getOrDefault(key, old.get(key));
        if (kept == null || kept.position < since) {
            kept = new Kept(read.get(), position);
        }
        if (young.put(key, kept) != kept
                && weight.addAndGet(KEY_WEIGHT + weightOf.applyAsInt((A) kept.answer)) > MAX_WEIGHT) {
            turnOver();
        }
        return (A) kept.answer;
    }

    void onNotice() {
        if (++age > lifeNotices) {
            age = 0;
            turnOver();
        }
    }

    private synchronized void turnOver() {
        weight.set(0);
        old = young;
        young = new ConcurrentHashMap<>();
    }
}
