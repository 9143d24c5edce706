package ringwatch.sim;

import static ringwatch.sim.Checker.require;

import java.util.List;
import ringwatch.cluster.reads.FailureLog;

/** A node survives an exception in a check or a read, but it is a bug all the same. The node's log has it. */
record NoWorkFails(List<Host> hosts) implements Checker {
    @Override
    public void look() {
        for (var host : hosts) {
            for (var work : FailureLog.Work.values()) {
                require(host.mayFail || host.failures(work) == 0, "No work ends in an exception", host.id, work);
            }
        }
    }
}
