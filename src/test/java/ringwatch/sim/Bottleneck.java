package ringwatch.sim;

import ringwatch.base.loop.Nanos;

/** What gives a cluster of five its capacity. */
enum Bottleneck {
    /** Some nodes have one check loop, and some two. */
    CHECKS(2800),
    WRITERS(2000);

    /** The most transfers a second that it decides in time, found by raising the load with admission taken out. */
    final int capacity;

    Bottleneck(int capacity) {
        this.capacity = capacity;
    }

    int percent(int percent) {
        return capacity * percent / 100;
    }

    SimulatedCluster cluster(long seed) {
        var cluster = SimulatedCluster.withSeed(seed);
        if (this == CHECKS) {
            cluster.hosts.forEach(host -> host.checkNanos = Nanos.micros(700));
        } else {
            cluster.limitCapacity(capacity);
        }
        return cluster;
    }
}
