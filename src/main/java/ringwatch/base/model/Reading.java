package ringwatch.base.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a request says of a transfer beyond that which is stored. Only the node that read the request has it.
 *
 * @param followsItsLike an earlier payment of its message has the same id, accounts and amount
 * @param needsItsMessage only its message's id, which is no part of its own, tells it from an equal payment
 * @param misread the transfer as an earlier release read it, if that gave it another time
 * @param otherIds those that it may be saved under already, the likeliest first
 * @param numberings those of its accounts that have any qualifier
 */
public record Reading(
        ResendTime resendTime,
        boolean followsItsLike,
        boolean needsItsMessage,
        @Nullable Transfer misread,
        List<Name> otherIds,
        List<Numbering> numberings) {
    public static final Reading PLAIN = of(ResendTime.SAME);

    /** The values of the field {@code resend_time}. */
    public enum ResendTime {
        SAME,
        /** It matters only against a transfer whose offset was not stored. */
        ANY_OFFSET,
        ANY
    }

    public static Reading of(ResendTime resendTime) {
        return new Reading(resendTime, false, false, null, List.of(), List.of());
    }
}
