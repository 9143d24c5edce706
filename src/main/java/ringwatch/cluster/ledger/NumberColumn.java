package ringwatch.cluster.ledger;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.ToLongFunction;

/** Numbers from 0 up, each as its distance from the lowest, in as few bytes as the highest needs. A spare word follows. */
record NumberColumn(long lowest, int width, byte[] bytes) {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    static <T> NumberColumn of(List<T> items, ToLongFunction<T> number) {
        return of(items.stream().mapToLong(number).toArray());
    }

    static NumberColumn of(long[] numbers) {
        var range = new LongSummaryStatistics();
        for (long number : numbers) {
            range.accept(number);
        }
        int width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(range.getMax() - range.getMin()), Byte.SIZE);
        var bytes = new byte[numbers.length * width + Long.BYTES];
        for (int i = 0; i < numbers.length; i++) {
            WORD.set(bytes, i * width, numbers[i] - range.getMin());
        }
        return new NumberColumn(range.getMin(), width, bytes);
    }

    /** The numbers at these indexes. */
    NumberColumn select(int[] indexes) {
        var selected = new byte[indexes.length * width + Long.BYTES];
        for (int i = 0; i < indexes.length; i++) {
            WORD.set(selected, i * width, get(indexes[i]) - lowest);
        }
        return new NumberColumn(lowest, width, selected);
    }

    long get(int index) {
        return width == 0 ? lowest : lowest + ((long) WORD.get(bytes, index * width) & (-1L >>> -(width * Byte.SIZE)));
    }
}
