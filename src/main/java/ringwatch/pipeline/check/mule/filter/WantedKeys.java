package ringwatch.pipeline.check.mule.filter;

import java.util.function.LongConsumer;
import ringwatch.base.model.Flag;

/** The keys that a search wants at the far end of an account's edges. The set only grows. Equal ones have the same keys. */
public interface WantedKeys {
    /** One key alone. */
    record Only(long wanted) implements WantedKeys {
        @Override
        public boolean everHas(long key) {
            return key == wanted;
        }
    }

    /** The keys of the mules, and one more. */
    record Mules(AccountTable table, long also) implements WantedKeys {
        @Override
        public boolean everHas(long key) {
            return key == also || table.mayBeMule(key);
        }

        @Override
        public boolean has(long key, long forgottenThrough, long position) {
            return key == also || table.hasMule(key, position);
        }

        @Override
        public int end() {
            return table.log().end();
        }

        @Override
        public int visitArrivals(int from, int most, LongConsumer visitor) {
            return table.log().visitKeys(from, most, kind -> kind == Flag.MULE.ordinal(), visitor);
        }
    }

    /** Whether {@link #has} holds at any position. */
    boolean everHas(long key);

    default boolean has(long key, long forgottenThrough, long position) {
        return everHas(key);
    }

    /** A cursor that stands after all the keys that it has now. */
    default int end() {
        return 0;
    }

    /** Takes up to so many steps over the keys that came after a cursor, and returns the cursor that it has reached. */
    default int visitArrivals(int from, int most, LongConsumer visitor) {
        return from;
    }

    /** The keys that came as marks, which the cursor does not pass. */
    default RecentKeys marked() {
        return RecentKeys.NONE;
    }

    /** Whether no new search will ask for these. */
    default boolean isClosed() {
        return false;
    }
}
