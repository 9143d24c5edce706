package ringwatch.cluster.log.ratis;

/**
 * What a member tells another's guard about itself.
 *
 * @param founder it may help start a new log
 * @param counts it has passed the guard and caught up since it started, so its log lacks nothing that it acknowledged
 * @param leads it is the leader of {@code term}
 */
record GuardReport(int node, long term, Place last, Seating seating, boolean founder, boolean counts, boolean leads) {
    boolean isEmpty() {
        return last.equals(Place.NOWHERE);
    }

    boolean lostItsDisk() {
        return isEmpty() && !founder;
    }
}
