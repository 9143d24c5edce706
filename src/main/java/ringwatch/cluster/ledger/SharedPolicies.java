package ringwatch.cluster.ledger;

import java.util.ArrayList;
import java.util.List;
import ringwatch.base.model.Policy;
import ringwatch.base.wire.Codec;
import ringwatch.cluster.ledger.LedgerState.Debt;
import ringwatch.cluster.ledger.LedgerState.Shares;

/** Stores each version of the rules once, with the first debt under it. Rules can be a thousand times as large as a transfer. */
final class SharedPolicies {
    /** The first format that can hold such debts. */
    static final int FORMAT = 7;

    /** Before that format each debt has its own copy, so that the last release can read it, while the copies take no more than this. */
    private static final long MOST_REPEATED_BYTES = 24 << 20;

    /** A policy of this size is no larger than the rest of a debt on the heap. */
    private static final int SMALL_BYTES = 256;

    private static final Codec<Policy> POLICY = Codec.of(Policy.class);

    private SharedPolicies() {}

    static List<Debt> toStore(List<Debt> debts, int format) {
        if (format < FORMAT && !repeatTooMuch(debts)) {
            return debts;
        }
        var stored = new ArrayList<Debt>(debts.size());
        Policy last = null;
        for (var debt : debts) {
            var policy = debt.subject().policy();
            if (last == null || !policy.rules().equals(last.rules())) {
                stored.add(debt);
            } else if (policy.equals(last)) {
                stored.add(debt.under(Policy.DEFAULT, Shares.POLICY));
            } else {
                stored.add(debt.under(policy.with(Policy.DEFAULT.rules()), Shares.RULES));
            }
            last = policy;
        }
        return stored;
    }

    /** A stored debt's policy, given that of the debt before it. */
    static Policy of(Debt stored, Policy last) {
        return switch (stored.shares()) {
            case NOTHING -> stored.subject().policy();
            case RULES -> stored.subject().policy().with(last.rules());
            case POLICY -> last;
        };
    }

    private static boolean repeatTooMuch(List<Debt> debts) {
        long bytes = 0;
        int ofEach = 0;
        Policy last = null;
        for (var each = debts.iterator(); each.hasNext() && bytes <= MOST_REPEATED_BYTES; bytes += ofEach) {
            var policy = each.next().subject().policy();
            if (!policy.equals(last)) {
                ofEach = Math.max(0, POLICY.encode(policy).length - SMALL_BYTES);
                last = policy;
            }
        }
        return bytes > MOST_REPEATED_BYTES;
    }
}
