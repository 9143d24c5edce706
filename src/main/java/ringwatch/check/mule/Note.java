package ringwatch.check.mule;

import ringwatch.graph.reference.FlagState;
import ringwatch.model.Flag;
import ringwatch.model.Name;

/**
 * One thing that a filter has learned. An account, customer or identifier is the address of its {@link Named}. These are
 * stored, so any change raises {@link FilterFiles#FORMAT}.
 */
sealed interface Note {
    record Named(Name name) implements Note {}

    /** Calls for the reads of its role. {@code circle} is a crowd's number, or 0 if the role has to do with none. */
    record Entered(Role role, int circle, int name) implements Note {}

    record Flagged(Flag flag, int subject, FlagState state) implements Note {}

    /** A transfer between an account and a mule, which saves a search from finding one. */
    record Witness(int account, int mule, Name transfer, long position) implements Note {}

    record Member(int circle, int customer, int account) implements Note {}

    record Holder(int circle, int identifier, int customer) implements Note {}

    /** The key of an account that shares a customer or an identifier with a neighbour. */
    record Linked(long key) implements Note {}
}
