package ringwatch.cluster.log.ratis;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import ringwatch.base.memory.HeapBudget;
import ringwatch.cluster.log.ReplicatedLog;

/** Where we depart from Ratis's defaults, and why. */
final class Settings {
    /**
     * How many nodes take turns on each core, where the whole cluster shares one machine. Every silence is so many times as long there,
     * and elections that are given no more time fail one after another: see journal/bugs/checks/hard-searches-on-two-cores.md.
     */
    static final long NODES_PER_CORE = Long.getLong("ringwatch.nodes.per.core", 1);

    /** A follower that has heard its leader within this time grants no pre-vote. */
    static final Duration ELECTION_MIN = Duration.ofMillis(200 * NODES_PER_CORE);

    static final Duration ELECTION_MAX = Duration.ofMillis(300 * NODES_PER_CORE);

    /** Generous, since the first call of a cold JVM includes loading TLS. */
    static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    /** One entry and Ratis's wrapping of it. */
    static final SizeInBytes MAX_RECORD = SizeInBytes.valueOf(ReplicatedLog.MAX_ENTRY_BYTES + 4096);

    private Settings() {}

    static RaftProperties of(Path folder) {
        var properties = new RaftProperties();
        RaftServerConfigKeys.setStorageDir(properties, List.of(folder.toFile()));
        RaftConfigKeys.Rpc.setType(properties, new Rpc.Type());
        RaftServerConfigKeys.setStagingTimeout(properties, time(Duration.ofSeconds(10)));
        elections(properties);
        disk(properties);
        // Nobody retries a proposal through Ratis, so remembering its replies only costs memory.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, time(Duration.ofSeconds(1)));
        return properties;
    }

    private static void elections(RaftProperties properties) {
        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, time(ELECTION_MIN));
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, time(ELECTION_MAX));
        // A follower that was itself held up this long does not blame the leader for the silence.
        RaftServerConfigKeys.setSleepDeviationThreshold(properties, time(Duration.ofMillis(100)));
        // A deposed leader may hold the only log that can win, and by default would not stand for 10 s.
        LeaderElection.setLeaderStepDownWaitTime(properties, time(Duration.ofMillis(600)));
        // By default a pause of a minute closes the server for good.
        RaftServerConfigKeys.setCloseThreshold(properties, time(Duration.ofDays(3650)));
    }

    private static void disk(RaftProperties properties) {
        // Otherwise a follower accepts entries, votes as if it lacked them, and then acknowledges them.
        Log.setAppendEntriesComposeEnabled(properties, false);
        // Ratis would log an entry of its own after each commit. Appender sends a notice instead, which needs no sync.
        Log.setLogMetadataEnabled(properties, false);
        // A segment is the unit of trimming, and of reading back what has left the cache.
        Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(HeapBudget.SEGMENT_BYTES));
        int cached = HeapBudget.LOG_SEGMENTS.bound();
        Log.setSegmentCacheNumMax(properties, cached);
        Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf(cached * HeapBudget.SEGMENT_BYTES));
        // Zeros are written this far ahead, while entries wait. Linux also caches them in blocks of up to this size,
        // and
        // each sync walks a whole block. With none, each sync has to store the file's new length too.
        Log.setPreallocatedSize(properties, SizeInBytes.valueOf("256KB"));
        Log.setPurgeGap(properties, 1);
        Log.Appender.setBufferByteLimit(properties, MAX_RECORD);
        // Half of the queue for the disk. Past this a proposal is refused, where a full queue would hold up the loop.
        RaftServerConfigKeys.Write.setElementLimit(properties, Log.QUEUE_ELEMENT_LIMIT_DEFAULT / 2);
        RaftServerConfigKeys.Write.setByteLimit(
                properties, SizeInBytes.valueOf(Log.QUEUE_BYTE_LIMIT_DEFAULT.getSize() / 2));
    }

    static TimeDuration time(Duration duration) {
        return TimeDuration.valueOf(duration.toMillis(), TimeUnit.MILLISECONDS);
    }
}
