package ringwatch.serve.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.BatchId;
import ringwatch.cluster.ledger.Clusters;
import ringwatch.cluster.ledger.Envelope;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.LedgerState;
import ringwatch.cluster.ledger.Outcomes;
import ringwatch.cluster.ledger.Proposal;
import ringwatch.cluster.ledger.Verdict;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.serve.backup.Replay;
import ringwatch.serve.backup.Restore;
import ringwatch.serve.backup.Snapshot;
import ringwatch.serve.shelf.FolderShelf;
import ringwatch.serve.shelf.Shelf;
import ringwatch.serve.shelf.Vaults;
import ringwatch.store.disk.FactFolder;
import ringwatch.store.disk.FolderDisk;
import ringwatch.store.disk.GraphFolder;
import ringwatch.tools.generate.Meridian;

/**
 * Writes an archive of full-size live traffic, and times one host's replay of it. The arguments are an empty folder, a seed,
 * millions of transfers, and the sizes of the new cluster. One transfer in five has a weak alert.
 */
final class ReplayBenchmark {
    /** As at 30,000 a second. */
    private static final int TRANSFERS_PER_ENTRY = 120;

    private static final ClusterConfig OLD = Clusters.of(33);

    private ReplayBenchmark() {}

    public static void main(String[] args) throws IOException {
        var folder = Path.of(args[0]);
        var shelf = new FolderShelf(Files.createDirectories(folder.resolve("archive")));
        shelf.lock(_ -> {}).close();
        long transfers = Long.parseLong(args[2]) * 1_000_000;
        var snapshot = write(shelf, new Meridian(Long.parseLong(args[1]), 1), transfers);
        long startNanos = System.nanoTime();
        var end =
                Replay.survey(snapshot, shelf, Vaults.FIRST, Replay.TO_THE_END).end();
        report("the survey", transfers, startNanos);
        for (var nodes : List.of(args).subList(3, args.length)) {
            var graph = new GraphFolder(folder.resolve("graph"));
            var members = Blueprint.loopback(Integer.parseInt(nodes), Blueprint.DEFAULT_BASE_PORT)
                    .members();
            var config = new ClusterConfig(
                    OLD.id(), OLD.keySeed(), OLD.shards(), OLD.currency(), OLD.zone(), members, "", OLD.rebuildAfter());
            var restore = new Restore(snapshot, (_, _) -> {}, config, new Restore.Effort(1, 256 << 20));
            startNanos = System.nanoTime();
            try (var facts = FactFolder.open(graph.facts(), 256 << 20)) {
                restore.layOut(3, new FolderDisk(graph.edges(), 0), facts, shelf, Vaults.FIRST, end);
            }
            report("one host of " + nodes, transfers, startNanos);
            FileUtils.deleteFully(graph.root());
        }
    }

    private static Snapshot write(Shelf shelf, Meridian meridian, long transfers) throws IOException {
        var writer = new ArchiveWriter(shelf, Vaults.FIRST, OLD.id().toString(), "id", ArchiveWriter.SEGMENT_BYTES);
        var first = new ReplicatedLog.Entry(1, 1, Envelope.seal(0, List.of()));
        var ledger = new Ledger(LedgerState.first(OLD));
        ledger.apply(Envelope.open(first));
        writer.append(0, List.of(first), List.of());
        for (long number = 0; number * TRANSFERS_PER_ENTRY < transfers; number += 100) {
            var entries = LongStream.range(number, number + 100).parallel().mapToObj(each -> entry(meridian, each));
            writer.append(0, entries.toList(), List.of());
        }
        return Snapshot.of(OLD, ledger.state());
    }

    private static ReplicatedLog.Entry entry(Meridian meridian, long number) {
        long before = number * TRANSFERS_PER_ENTRY;
        var transfers = LongStream.range(before, before + TRANSFERS_PER_ENTRY)
                .mapToObj(meridian::live)
                .toList();
        var outcomes = new Outcomes.Writer(_ -> 0);
        for (int i = 0; i < transfers.size(); i++) {
            var legs = transfers.subList(Math.max(0, i - 2), i + 1);
            var ring = new Evidence(
                    Reason.RING,
                    legs.stream().map(Transfer::id).toList(),
                    legs.stream().map(Transfer::payer).toList(),
                    List.of(),
                    before + i + 1,
                    true);
            outcomes.add(Outcomes.Kind.VOUCHED, new Verdict(before + i + 1, i % 5 == 4 ? List.of(ring) : List.of()));
        }
        var proposals = Stream.of(
                new Proposal.Transfers(new BatchId(1, number + 1), transfers),
                new Proposal.Notice(before, before + TRANSFERS_PER_ENTRY, new long[0]),
                outcomes.take());
        return new ReplicatedLog.Entry(
                number + 2,
                1,
                Envelope.seal(
                        4000 * number, proposals.map(Proposal.CODEC::encode).toList()));
    }

    private static void report(String what, long transfers, long startNanos) {
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        System.out.printf(Locale.ROOT, "%s: %.1f s, %,.0f transfers a second%n", what, seconds, transfers / seconds);
    }
}
