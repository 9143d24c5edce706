package ringwatch.cluster.ledger;

import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import ringwatch.base.model.Keys;

/** Imported rows of accounts or of identifiers, in columns. Every node gets them all, and tells which matter to it without unpacking any. */
public interface ReferenceRows {
    int size();

    /** Passes the index of each row that has an account, a customer or an identifier whose key passes. */
    IntPredicate naming(Keys keys, LongPredicate key);

    /** Passes the index of each row that puts an account in a country that passes. */
    IntPredicate inCountry(Predicate<String> country);
}
