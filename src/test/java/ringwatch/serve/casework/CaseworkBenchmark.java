package ringwatch.serve.casework;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import ringwatch.base.model.Action;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.pipeline.sink.AlertSink;
import ringwatch.store.FactStore;
import ringwatch.store.disk.FactFolder;

/**
 * Times the queues on millions of alerts in RocksDB, with one thread doing the work of all 60 shards, and what their
 * indexes add to writing an alert. Arguments: an empty folder, and the number of alerts.
 */
final class CaseworkBenchmark {
    private static final int SHARDS = 60;
    private static final int BATCH = 100;
    private static final int RUNS = 21;

    private CaseworkBenchmark() {}

    public static void main(String[] args) {
        int alerts = Integer.parseInt(args[1]);
        for (boolean indexed : List.of(false, true)) {
            try (var facts = FactFolder.open(Path.of(args[0], "indexed-" + indexed), 512L << 20)) {
                var office = new Office(1, SHARDS, facts);
                var huge = fill(office, facts, alerts, indexed);
                facts.flush();
                if (indexed) {
                    query(office, huge);
                }
            }
        }
    }

    /** Four in five alerts open a case of their own, and one in twenty goes to the one huge case, which is returned. */
    private static String fill(Office office, FactStore facts, int alerts, boolean indexed) {
        var random = new SplittableRandom(1);
        var batch = new ArrayList<FactStore.Fact>();
        var huge = "";
        var threads = ManagementFactory.getThreadMXBean();
        long began = threads.getCurrentThreadCpuTime();
        for (int i = 0; i < alerts; i++) {
            int dice = random.nextInt(1000);
            var kind = dice < 2
                    ? Reason.MULE
                    : dice < 200 ? Reason.NEAR_MULE : dice < 220 ? Reason.HIGH_RISK_FLOW : Reason.RING;
            var account = dice >= 200 ? "A" + i : dice >= 150 ? "HUGE" : "M" + random.nextInt(1000);
            office.position++;
            var alert = office.next(
                    Name.of("T" + i), kind, account, 1 + (long) (8000 * Math.exp(1.4 * random.nextGaussian())));
            huge = account.equals("HUGE") && huge.isEmpty() ? alert.caseId() : huge;
            batch.addAll(office.factsOf(alert, indexed));
            if (i % BATCH == BATCH - 1 || i == alerts - 1) {
                facts.write(batch);
                batch.clear();
            }
        }
        double micros = (threads.getCurrentThreadCpuTime() - began) / 1e3 / alerts;
        System.out.printf("writing an alert, indexed %s: %.1f us of CPU%n", indexed, micros);
        return huge;
    }

    private static void query(Office office, String huge) {
        for (int closed = 0; closed <= 10_000; closed += 200) {
            if (closed % 10_000 == 0) {
                System.out.printf("with the %d largest cases closed%n", closed);
                for (var view : List.of(CaseQueue.View.LARGEST, CaseQueue.View.OLDEST, CaseQueue.View.NEWEST)) {
                    time(
                            view + ", all",
                            () -> office.queue(view, Office.ALL, 0, 100).complete());
                    time(
                            view + ", mule",
                            () -> office.queue(view, List.of(Reason.MULE), 0, 100)
                                    .complete());
                    time(
                            view + ", rarely large",
                            () -> office.queue(view, Office.ALL, 5_000_000, 100).complete());
                }
            }
            office.queue(CaseQueue.View.LARGEST, Office.ALL, 0, 200)
                    .items()
                    .forEach(row ->
                            office.act(Action.Target.CASE, Name.of(row.state().id()), Action.Verb.CONFIRM));
        }
        var page = new CaseFile.PageOf(huge, 0, office.alerts, 10);
        int shard = AlertSink.shardOf(office.readers.archive.keys, huge);
        time(
                "the huge case",
                () -> office.<CaseFile.Page>await(done -> office.reads.ask(shard, page, done))
                        .more());
    }

    private static void time(String what, BooleanSupplier query) {
        var millis = new double[RUNS];
        boolean complete = true;
        for (int run = 0; run < RUNS; run++) {
            long began = System.nanoTime();
            complete &= query.getAsBoolean();
            millis[run] = (System.nanoTime() - began) / 1e6;
        }
        Arrays.sort(millis);
        System.out.printf(
                "  %-24s median %6.1f ms, worst %6.1f ms, complete %s%n",
                what, millis[RUNS / 2], millis[RUNS - 1], complete);
    }
}
