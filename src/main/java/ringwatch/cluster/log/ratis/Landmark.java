package ringwatch.cluster.log.ratis;

import java.util.List;

/**
 * An entry that a node has seen committed, whether or not it has a seat. A log that ends below it is not the cluster's newest.
 *
 * @param nodes all that belonged to the cluster as of that entry
 */
record Landmark(Place place, List<Seat> nodes) {
    static final Landmark NONE = new Landmark(Place.NOWHERE, List.of());
}
