package ringwatch.store.disk;

import java.util.function.BooleanSupplier;
import org.rocksdb.RocksDBException;

/** Keeps to its thread's {@link DutyCycle}, unless another thread waits for it. */
final class RestingWriter implements KeyWriter {
    private static final int KEYS_BETWEEN_LOOKS = 256;

    private final KeyWriter out;
    private final BooleanSupplier isAwaited;
    private int keys;

    RestingWriter(KeyWriter out, BooleanSupplier isAwaited) {
        this.out = out;
        this.isAwaited = isAwaited;
    }

    @Override
    public void put(byte[] key, byte[] value) throws RocksDBException {
        out.put(key, value);
        restIfDue();
    }

    @Override
    public void merge(byte[] key, byte[] value) throws RocksDBException {
        out.merge(key, value);
        restIfDue();
    }

    @Override
    public void finish() throws RocksDBException {
        out.finish();
    }

    private void restIfDue() {
        if (++keys % KEYS_BETWEEN_LOOKS == 0 && !isAwaited.getAsBoolean()) {
            DutyCycle.breathe();
        }
    }
}
