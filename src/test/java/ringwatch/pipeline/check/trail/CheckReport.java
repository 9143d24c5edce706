package ringwatch.pipeline.check.trail;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import ringwatch.base.model.Reason;

/** What the checks of many transfers took, each alone and all together, and which kinds make up the tail. */
final class CheckReport {
    /** How one check of one transfer ended. Its meter may count on, for a search that the verdict did not wait for. */
    record Outcome(Reason check, String finding, String lastWait, int rounds, double millis, Meter meter) {
        static Outcome of(Reason check, String finding, Meter meter, double arrivedAt) {
            return new Outcome(check, finding, meter.cause, meter.rounds, meter.now() - arrivedAt, meter);
        }

        String workClass() {
            int probes = meter.probes;
            var size = probes == 0
                    ? ""
                    : probes <= 3 ? " A to 3" : probes <= 15 ? " B to 15" : probes <= 100 ? " C to 100" : " D more";
            return check + " " + finding + size;
        }

        String kind() {
            return check + " " + finding + " after " + lastWait;
        }
    }

    private final List<List<Outcome>> transfers = new ArrayList<>();
    private final List<Meter> background = new ArrayList<>();

    void addBackground(Meter meter) {
        background.add(meter);
    }

    void add(List<Outcome> ofOneTransfer) {
        transfers.add(ofOneTransfer);
    }

    int size() {
        return transfers.size();
    }

    void print() {
        System.out.printf("%d transfers. Cells are mean / p50 / p99 / p99.9 / p99.99 / max.%n", size());
        System.out.printf(
                "background, for each of them: %.3f questions, %.3f urgent%n",
                background.stream().mapToDouble(meter -> meter.questions).sum() / size(),
                background.stream().mapToDouble(meter -> meter.urgentQuestions).sum() / size());
        print("whole check", transfers);
        for (var check : List.of(Reason.RING, Reason.NEAR_MULE, Reason.HIGH_RISK_FLOW)) {
            print(check.toString(), only(one -> one.check == check));
        }
        print(
                "ring, none in one round",
                only(one -> one.check == Reason.RING && one.meter.probes <= 3 && one.finding.equals("none")));
        printClasses();
        for (double share : new double[] {0.01, 0.003, 0.001}) {
            printTail("slowest", share, Outcome::millis);
            printTail("most rounds", share, Outcome::rounds);
        }
    }

    /** Where the work goes: each figure is a class's sum, for each transfer of all. */
    private void printClasses() {
        var classes = transfers.stream()
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(Outcome::workClass, TreeMap::new, Collectors.toList()));
        classes.forEach((name, all) -> {
            var kinds = new TreeMap<String, Integer>();
            all.forEach(one -> one.meter.byKind.forEach((kind, count) -> kinds.merge(kind, count, Integer::sum)));
            System.out.printf(
                    "%-34s %7.3f%% of transfers, %.3f%% late, %5.1f us, %5.2f probes, %5.1f edges;%s%n",
                    name,
                    100.0 * all.size() / size(),
                    100.0 * all.stream().filter(one -> one.millis > 90).count() / size(),
                    all.stream().mapToDouble(one -> one.meter.cpuNanos / 1e3).sum() / size(),
                    all.stream().mapToDouble(one -> one.meter.probes).sum() / size(),
                    all.stream().mapToDouble(one -> one.meter.edges).sum() / size(),
                    kinds.entrySet().stream()
                            .map(kind -> " %s %.3f".formatted(kind.getKey(), (double) kind.getValue() / size()))
                            .collect(Collectors.joining()));
        });
    }

    private List<List<Outcome>> only(Predicate<Outcome> test) {
        return transfers.stream()
                .flatMap(List::stream)
                .filter(test)
                .map(List::of)
                .toList();
    }

    private static void print(String name, List<List<Outcome>> some) {
        System.out.printf(
                "%s: %d, %.2f%% found, %.3f%% strong; over 90 ms %.3f%%, over 110 %.3f%%, over 130 %.4f%%; over 8 rounds %.3f%%%n",
                name,
                some.size(),
                percent(some, one -> !one.finding.equals("none")),
                percent(some, one -> one.finding.equals("strong")),
                percent(some, one -> one.millis > 90),
                percent(some, one -> one.millis > 110),
                percent(some, one -> one.millis > 130),
                percent(some, one -> one.rounds > 8));
        row("modelled ms", some, all -> last(all, Outcome::millis).millis);
        row("rounds", some, all -> last(all, Outcome::rounds).rounds);
        row("questions", some, sum(meter -> meter.questions));
        row("urgent ones", some, sum(meter -> meter.urgentQuestions));
        row("hedges", some, sum(meter -> meter.hedges));
        row("probes", some, sum(meter -> meter.probes));
        row("edges", some, sum(meter -> meter.edges));
        row("transfers read", some, sum(meter -> meter.transfersRead));
        row("wire bytes", some, sum(meter -> meter.wireBytes));
        row("allocated KB", some, sum(meter -> meter.allocatedBytes / 1e3));
        row("CPU us", some, sum(meter -> meter.cpuNanos / 1e3));
    }

    private void printTail(String name, double share, ToDoubleFunction<Outcome> measure) {
        var tail = transfers.stream()
                .map(all -> last(all, measure))
                .sorted(Comparator.comparingDouble(measure).reversed())
                .limit((long) Math.ceil(share * size()))
                .toList();
        var kinds = tail.stream().collect(Collectors.groupingBy(Outcome::kind, Collectors.counting()));
        System.out.printf(
                "%s %.2f%% (from %.0f): %s%n",
                name,
                100 * share,
                measure.applyAsDouble(tail.getLast()),
                kinds.entrySet().stream()
                        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                        .limit(9)
                        .map(kind -> 100 * kind.getValue() / tail.size() + "% " + kind.getKey())
                        .collect(Collectors.joining(", ")));
    }

    private static Outcome last(List<Outcome> all, ToDoubleFunction<Outcome> measure) {
        return all.stream().max(Comparator.comparingDouble(measure)).orElseThrow();
    }

    private static ToDoubleFunction<List<Outcome>> sum(ToDoubleFunction<Meter> measure) {
        return all -> all.stream().map(Outcome::meter).mapToDouble(measure).sum();
    }

    private static double percent(List<List<Outcome>> some, Predicate<Outcome> test) {
        return 100.0 * some.stream().filter(all -> all.stream().anyMatch(test)).count() / some.size();
    }

    private static void row(String name, List<List<Outcome>> some, ToDoubleFunction<List<Outcome>> measure) {
        double[] sorted = some.stream().mapToDouble(measure).sorted().toArray();
        System.out.printf("  %s %.2f", name, Arrays.stream(sorted).average().orElseThrow());
        for (double share : new double[] {0.5, 0.99, 0.999, 0.9999, 1}) {
            System.out.printf(" / %.0f", sorted[(int) (share * (sorted.length - 1))]);
        }
        System.out.println();
    }
}
