package ringwatch.cluster.log.ratis;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.TimeDuration;

/**
 * The timers of elections, stretched for as long as no majority answers quickly. Elections that get less time than an answer takes
 * fail one after another. The loop sets them, and any thread may read.
 */
final class Timers implements DivisionProperties {
    /** An election and the winner's first word take about so many. */
    private static final int ROUND_TRIPS_PER_ELECTION = 4;

    /** No member counts a vote for longer, and the {@link Guard} relies on that. A longer time needs a new format. */
    static final Duration LONGEST_ELECTION = Duration.ofMillis(2400);

    private static final long MOST_STRETCH = Math.max(1, LONGEST_ELECTION.dividedBy(Settings.ELECTION_MAX));

    private volatile long stretch = 1;

    /** Ratis reads the least time and then the most, and throws if they have crossed meanwhile. */
    private static final ThreadLocal<Long> STRETCH_OF_LEAST = ThreadLocal.withInitial(() -> 1L);

    /** Before the server starts. Ratis offers no way in, and has other timers until it first knows a leader. */
    void install(RaftServer.Division division) {
        Fields.set(division, "divisionProperties", this);
        Fields.set(division, "firstElectionSinceStartup", new AtomicBoolean());
    }

    /** Takes those of the other members that answer, and how many of them an election needs. */
    void onRoundTrips(Stream<Duration> trips, int voters) {
        var ofAMajority =
                trips.sorted().skip(Math.max(0, voters - 1)).findFirst().orElse(Duration.ZERO);
        long needed = ofAMajority.multipliedBy(ROUND_TRIPS_PER_ELECTION).dividedBy(Settings.ELECTION_MIN);
        stretch = Math.clamp(needed, 1, MOST_STRETCH);
    }

    long stretch() {
        return stretch;
    }

    Duration stretched(Duration usual) {
        return usual.multipliedBy(stretch);
    }

    @Override
    public TimeDuration minRpcTimeout() {
        STRETCH_OF_LEAST.set(stretch);
        return Settings.time(Settings.ELECTION_MIN.multipliedBy(STRETCH_OF_LEAST.get()));
    }

    @Override
    public TimeDuration maxRpcTimeout() {
        long most = Math.max(stretch, STRETCH_OF_LEAST.get());
        STRETCH_OF_LEAST.set(1L);
        return Settings.time(Settings.ELECTION_MAX.multipliedBy(most));
    }

    @Override
    public TimeDuration rpcSleepTime() {
        return RaftServerConfigKeys.Rpc.SLEEP_TIME_DEFAULT;
    }

    @Override
    public TimeDuration rpcSlownessTimeout() {
        return RaftServerConfigKeys.Rpc.SLOWNESS_TIMEOUT_DEFAULT;
    }
}
