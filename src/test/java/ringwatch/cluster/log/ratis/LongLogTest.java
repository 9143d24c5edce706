package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.Test;

/** A log that is not trimmed, as while a site is away. */
class LongLogTest extends OnMembers {
    private static final int ENTRIES = 1500;

    @Test
    void theEntriesOfAClosedSegmentTakeNoIndexAndAreStillSentToAMemberThatReturns() {
        var texts = IntStream.range(0, ENTRIES).mapToObj(i -> "entry " + i).toList();
        long before = recordsOnTheHeap();
        members.cutOff(List.of(d, e));
        members.commit(texts, List.of(a, b, c));
        assertThat(recordsOnTheHeap()).isGreaterThan(0);

        members.fill(List.of(a, b, c));
        members.heal();

        members.await(
                "the two have caught up",
                () -> members.texts(d).containsAll(texts) && members.texts(e).containsAll(texts));
        members.await("the indexes are gone", () -> recordsOnTheHeap() < before + ENTRIES / 10);
    }

    private static long recordsOnTheHeap() {
        try {
            var histogram = (String) ManagementFactory.getPlatformMBeanServer()
                    .invoke(
                            new ObjectName("com.sun.management:type=DiagnosticCommand"),
                            "gcClassHistogram",
                            new Object[] {new String[0]},
                            new String[] {String[].class.getName()});
            return histogram
                    .lines()
                    .filter(line -> line.endsWith("LogSegment$LogRecord"))
                    .mapToLong(line -> Long.parseLong(line.strip().split(" +", -1)[1]))
                    .sum();
        } catch (JMException e) {
            throw new AssertionError(e);
        }
    }
}
