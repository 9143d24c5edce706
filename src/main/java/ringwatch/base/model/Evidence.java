package ringwatch.base.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Why one reason holds.
 *
 * @param transfers a ring's or chain's legs in time order, or the transfers among the steps to a mule
 * @param accounts a ring's payers; a chain from its origin to the payee; or from the payee to the mule
 * @param links the steps to a mule that are no transfers, as {@code customer:ID} or {@code kind:value}
 * @param highestPosition of the transfers cited, or 0 if there are none
 * @param weak no ring, chain or path that makes the reason hold is strong. It then stops no money and opens no case
 * @param passage only of a {@code pass_through}
 */
public record Evidence(
        Reason kind,
        List<Name> transfers,
        List<Name> accounts,
        List<String> links,
        long highestPosition,
        @Since(4) boolean weak,
        @Since(7) @Nullable Passage passage) {
    /** Of a strong finding. */
    public Evidence(Reason kind, List<Name> transfers, List<Name> accounts, List<String> links, long highestPosition) {
        this(kind, transfers, accounts, links, highestPosition, false);
    }

    public Evidence(
            Reason kind,
            List<Name> transfers,
            List<Name> accounts,
            List<String> links,
            long highestPosition,
            boolean weak) {
        this(kind, transfers, accounts, links, highestPosition, weak, null);
    }

    public Evidence asWeak() {
        return new Evidence(kind, transfers, accounts, links, highestPosition, true, passage);
    }

    public Evidence with(@Nullable Passage judged) {
        return new Evidence(kind, transfers, accounts, links, highestPosition, weak, judged);
    }

    public String strength() {
        return strength(weak);
    }

    public static String strength(boolean weak) {
        return weak ? "weak" : "strong";
    }
}
