package ringwatch.check.mule;

import java.util.List;

/** Why a name is in a filter, and the stages that read about it. The order is part of the stored format. */
enum Role {
    /** The list of all mules, which has no name. */
    START(Stage.MULES),
    MULE(Stage.MULES, Stage.NEIGHBOURS),
    MULES_CUSTOMER(Stage.MULES),
    MULES_IDENTIFIER(Stage.NEIGHBOURS),
    /** A customer whose accounts are a step from a mule. */
    KIN(Stage.NEIGHBOURS),
    NEIGHBOUR(Stage.LINKS),
    NEIGHBOURS_CUSTOMER(Stage.LINKS),
    /** Of a neighbour's customer or a crowd's, or one that may prove to be wide. */
    IDENTIFIER(Stage.ACCOUNTS),
    /** A customer whose accounts are a step from a neighbour. */
    LINKED_CUSTOMER(Stage.ACCOUNTS),
    /** A mule whose neighbours are a crowd. {@link Hubs} reads those. */
    HUB,
    /** An identifier whose holders are a crowd. */
    WIDE(Stage.NEIGHBOURS),
    CROWDS_CUSTOMER(Stage.NEIGHBOURS, Stage.LINKS);

    @SuppressWarnings("ImmutableEnumChecker") // List.of gives an immutable one.
    final List<Stage> stages;

    Role(Stage... stages) {
        this.stages = List.of(stages);
    }
}
