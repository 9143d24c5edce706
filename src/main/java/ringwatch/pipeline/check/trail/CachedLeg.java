package ringwatch.pipeline.check.trail;

/**
 * A known leg, as nodes pass it on and store it.
 *
 * @param aroundExempt it was learnt under {@code ring_skips_exempt}
 * @param uses how many rings it has closed, as far as one node has counted
 */
record CachedLeg(boolean aroundExempt, Heading heading, Leg leg, int uses) {}
