package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.util.function.CheckedSupplier;

/**
 * A candidate's wait for one vote. A candidate that gives way answers the winner only when its own election has ended,
 * and Ratis would sit out the whole time-out for the vote of a member that is down.
 */
final class Ballot {
    private static final long LOOK_MILLIS = 2;

    private Ballot() {}

    /** Gives the vote up as soon as this member no longer stands. */
    static <T> T await(Future<T> vote, CheckedSupplier<Boolean, IOException> stands) throws IOException {
        try {
            while (stands.get()) {
                try {
                    return vote.get(LOOK_MILLIS, TimeUnit.MILLISECONDS);
                } catch (TimeoutException _) {
                    // It may still come.
                }
            }
        } catch (ExecutionException e) {
            throw new IOException(e.getCause());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            vote.cancel(true);
        }
        throw new IOException("The election is over");
    }
}
