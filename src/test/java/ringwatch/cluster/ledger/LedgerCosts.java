package ringwatch.cluster.ledger;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.Formats;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.serve.casework.Pulse;

/**
 * Prints what following the log costs a node for each transfer that it neither took nor stores: opening entries, the ledger,
 * the console's pulse, and hashing the names. An entry has the batches of 32 nodes, and 18 percent of the transfers alert.
 */
final class LedgerCosts {
    private static final int NODES = 32;
    private static final int ENTRIES = 2000;
    private static final int ROUNDS = 8;

    private final Random random = new Random(1);

    public static void main(String[] arguments) {
        Stream.of(1, 3, 12).forEach(new LedgerCosts()::measure);
    }

    private void measure(int perBatch) {
        var entries = entries(perBatch);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        var keys = new Keys(1, 240);
        long transfers = (long) ENTRIES * NODES * perBatch;
        long bytes = 0;
        long nanos = Long.MAX_VALUE;
        for (int round = 0; round < ROUNDS; round++) {
            var ledger = new Ledger(LedgerState.first(Clusters.of(5)));
            var pulse = new Pulse();
            long bytesBefore = threads.getCurrentThreadAllocatedBytes();
            long nanosBefore = threads.getCurrentThreadCpuTime();
            for (var entry : entries) {
                var changes = ledger.apply(Envelope.open(entry));
                pulse.onApplied(entry.index(), changes);
                for (var change : changes) {
                    if (change instanceof Change.Accepted accepted) {
                        SavedEvents.sift(accepted.events(), keys, (_, _, _) -> false, _ -> {});
                    }
                }
            }
            nanos = Math.min(nanos, threads.getCurrentThreadCpuTime() - nanosBefore);
            bytes = threads.getCurrentThreadAllocatedBytes() - bytesBefore;
        }
        long logged = entries.stream().mapToLong(entry -> entry.bytes().length).sum();
        System.out.printf(
                "%d in a batch: %d bytes of log, %d allocated, %d ns%n",
                perBatch, logged / transfers, bytes / transfers, nanos / transfers);
    }

    /** Each announces the one before it, and has the verdicts of the one before that. */
    private List<ReplicatedLog.Entry> entries(int perBatch) {
        long perEntry = (long) NODES * perBatch;
        var entries = new ArrayList<ReplicatedLog.Entry>();
        var entry = new EntryBuilder();
        for (long index = 1; index <= ENTRIES; index++) {
            entry.add(new Proposal.Notice(0, (index - 1) * perEntry, new long[0]));
            for (int node = 0; node < NODES; node++) {
                var batch = Stream.generate(this::transfer).limit(perBatch).toList();
                entry.add(new Proposal.Transfers(new BatchId(Long.MAX_VALUE - node, index), batch));
                var outcomes = new Outcomes.Writer(_ -> 200);
                for (int i = 1; i <= perBatch && index > 2; i++) {
                    outcomes.add(Outcomes.Kind.VOUCHED, verdict((index - 3) * perEntry + (long) node * perBatch + i));
                }
                entry.add(outcomes.take());
            }
            entries.add(new ReplicatedLog.Entry(index, 1, entry.seal(Formats.NEWEST, index)));
        }
        return entries;
    }

    private Verdict verdict(long position) {
        if (random.nextInt(100) >= 18) {
            return new Verdict(position, List.of());
        }
        var legs = Stream.generate(this::id).limit(4).toList();
        var accounts = Stream.generate(this::account).limit(4).toList();
        return new Verdict(position, List.of(new Evidence(Reason.RING, legs, accounts, List.of(), position)));
    }

    private Transfer transfer() {
        return new Transfer(id(), account(), account(), 1 + random.nextInt(1_000_000), 0, true, null);
    }

    private Name id() {
        return Name.of(new UUID(random.nextLong(), random.nextLong()).toString());
    }

    private Name account() {
        return Name.of("DE%020d".formatted(random.nextLong(Long.MAX_VALUE)));
    }
}
