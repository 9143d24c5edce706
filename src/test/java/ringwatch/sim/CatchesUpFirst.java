package ringwatch.sim;

import static ringwatch.sim.Checker.require;

import java.util.List;

/** A process answers for no shard until its writer has passed all that was committed before it started. */
record CatchesUpFirst(List<Host> hosts) implements Checker {
    @Override
    public void look() {
        for (var host : hosts) {
            host.status()
                    .filter(status -> status.wholeShards().length > 0)
                    .ifPresent(status -> require(
                            status.writtenIndex() > host.committedAtStart,
                            "A node catches up before it answers",
                            status,
                            host.committedAtStart));
        }
    }
}
