package ringwatch.pipeline.check.mule.filter;

/**
 * The bytes of entries in an image of the account table and a filter.
 *
 * @param maxBytes {@link Thresholds#maxBytes} where it was made
 */
record Footprint(int maxBytes, long tableBytes, long filterBytes) {
    /**
     * What was left out for lack of room is known to be missing only for as long as there is still no room. And one that a larger
     * heap has made may not fit, with the indexes, which add about half.
     */
    boolean suits(Thresholds limits) {
        boolean wasFullBelow = maxBytes < limits.maxBytes() && Math.max(tableBytes, filterBytes) >= maxBytes;
        return !wasFullBelow && (tableBytes + filterBytes) * 3 / 2 <= limits.sharedBytes();
    }
}
