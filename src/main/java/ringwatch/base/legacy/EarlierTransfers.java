package ringwatch.base.legacy;

import ringwatch.base.model.Fingerprint;
import ringwatch.base.model.Match;
import ringwatch.base.model.Numbering;
import ringwatch.base.model.Reading;
import ringwatch.base.model.Transfer;

/**
 * Frozen. Tells a resend of a transfer that was stored with no {@link Fingerprint}. Its time does not show how much of it
 * is its place in a message, its message is not known, and before format 3 nor is its key.
 */
public final class EarlierTransfers {
    /** That of the last transaction of the largest message that a node took. */
    private static final int LAST_OFFSET_MICROS = 9_999;

    private static final int MILLISECOND_MICROS = 1000;

    /** No sender is taken to make two messages closer together, however many digits its times have. */
    private static final int FINEST_TICK_MICROS = 100;

    private EarlierTransfers() {}

    /** Without its accounts' branches and its origin, as that format stored it. */
    public static Transfer inFormat5(Transfer transfer) {
        var print = transfer.print();
        if (print.origin() == null) {
            return transfer;
        }
        var read = transfer.asRead();
        var numberings = Numbering.withoutBranches(read.numberings());
        return transfer.with(
                new Fingerprint(
                        print.kind(),
                        print.key(),
                        print.message(),
                        Numbering.digest(numberings),
                        print.offsetMicros(),
                        print.txId()),
                new Reading(
                        read.resendTime(),
                        read.followsItsLike(),
                        read.needsItsMessage(),
                        read.misread(),
                        read.otherIds(),
                        numberings));
    }

    public static Match match(Transfer again, Transfer first) {
        var print = again.print();
        boolean isKeyed = first.print().hasKey();
        boolean hasKey = !print.hasKey()
                || (isKeyed
                        ? print.key() == first.print().key()
                        : !again.asRead().followsItsLike());
        if (!again.hasValuesOf(first) || !hasKey) {
            return Match.OTHER;
        }
        var byTime = byTime(again, first);
        if (byTime == Match.OTHER) {
            byTime = byMisreadTime(again, first);
        }
        boolean isSure = !print.hasKey() || (isKeyed && print.message() == 0);
        return byTime == Match.SAME && !isSure ? Match.PRESUMED : byTime;
    }

    public static boolean mayBeAnOffset(long micros) {
        return micros >= 0 && micros <= LAST_OFFSET_MICROS;
    }

    private static Match byTime(Transfer again, Transfer first) {
        if (again.stamped()) {
            return sameIf(first.stamped());
        }
        long offset = again.print().offsetMicros();
        long firstOffset = first.timeMicros() - again.givenMicros();
        return switch (again.asRead().resendTime()) {
            // Release 0.1.0 stored a time without its offset.
            case SAME -> sameIf(firstOffset >= 0 && firstOffset <= 2 * offset);
            case ANY_OFFSET -> {
                if (firstOffset < 0 || firstOffset > Math.max(offset, LAST_OFFSET_MICROS)) {
                    yield Match.OTHER;
                }
                yield mayBeOfALaterMessage(again, firstOffset) ? Match.UNSURE : Match.SAME;
            }
            case ANY -> Match.SAME;
        };
    }

    /** It may have had this very place some milliseconds later, or any place once the sender's clock had moved on. */
    private static boolean mayBeOfALaterMessage(Transfer again, long firstOffset) {
        long later = firstOffset - again.print().offsetMicros();
        long tickMicros = FINEST_TICK_MICROS;
        while (tickMicros <= LAST_OFFSET_MICROS && again.givenMicros() % (tickMicros * 10) == 0) {
            tickMicros *= 10;
        }
        return later != 0 && (firstOffset >= tickMicros || (later > 0 && later % MILLISECOND_MICROS == 0));
    }

    /** Format 3 misread no pacs.008, and so such a reading has no key. Another message that was made before this payment was accepted held another payment. */
    private static Match byMisreadTime(Transfer again, Transfer first) {
        var misread = again.asRead().misread();
        return misread == null
                        || misread.stamped()
                        || misread.print().hasKey() != first.print().hasKey()
                        || first.timeMicros() < Math.min(again.timeMicros(), misread.givenMicros())
                ? Match.OTHER
                : byTime(misread, first);
    }

    private static Match sameIf(boolean agrees) {
        return agrees ? Match.SAME : Match.OTHER;
    }
}
