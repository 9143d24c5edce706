package ringwatch.store.edges;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Some entries of a run, on the heap. A word of padding follows them. */
record Window(long start, byte[] bytes) implements Words {
    static final Window EMPTY = new Window(0, new byte[0]);

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    static Window between(long start, long end) {
        return new Window(start, new byte[(int) (end - start) + Long.BYTES]);
    }

    @Override
    public long word(long offset) {
        return (long) WORD.get(bytes, (int) (offset - start));
    }

    MemorySegment entries() {
        return MemorySegment.ofArray(bytes).asSlice(0, bytes.length - Long.BYTES);
    }
}
