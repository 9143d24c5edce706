package ringwatch.base.model;

import java.util.Optional;

/** A live transfer to judge, against exactly the events at or below its position that are not forgotten. */
public record Subject(long position, Transfer transfer, Policy policy) {
    /** The sender of every transfer whose id is in no bank's id space. No token can have this name. */
    public static final String HUB = "";

    /** The transfers through this position are no legs for it. */
    public long forgottenThrough() {
        return policy.cutoff().edges();
    }

    /** Who answers for the cost of this check. It unpacks the id, so keep it off the path of ordinary checks. */
    public String sender() {
        return senderOf(transfer.id());
    }

    /**
     * The owner of the id's space: {@code NAME} for {@code NAME:T1}, else the {@link #HUB}. A bank's token can write only
     * in its own space, while an admin's may send on behalf of any bank. Since only the id decides, every node gives the
     * same answer, also after a restart and for what an earlier release stored.
     */
    public static String senderOf(Name id) {
        var text = id.toString();
        int colon = text.indexOf(':');
        return colon < 0 ? HUB : text.substring(0, colon);
    }

    /** A finding that is strong by itself, as the rules' floor for its reason leaves it. */
    public Evidence floored(Evidence strong) {
        return policy.rules().isBelowFloor(strong.kind(), transfer) ? strong.asWeak() : strong;
    }

    /** {@code T1} for {@code NAME:T1}. Empty if the id is in no bank's space. */
    public static Optional<Name> inHubsSpace(Name id) {
        var text = id.toString();
        int colon = text.indexOf(':');
        return colon < 1 || colon == text.length() - 1
                ? Optional.empty()
                : Optional.of(Name.of(text.substring(colon + 1)));
    }
}
