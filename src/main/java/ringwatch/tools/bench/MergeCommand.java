package ringwatch.tools.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import ringwatch.tools.command.Failure;
import ringwatch.tools.generate.Share;

/** {@code ringwatch bench-merge}. */
@Command(
        name = "bench-merge",
        description = "Judges one run of `bench --part` from the reports of all its clients. Exits 0 if it passed.")
public final class MergeCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "REPORT", description = "What each client's `bench --report` wrote.")
    private List<Path> files = List.of();

    @Option(names = "--csv", paramLabel = "FILE", description = "Write the figures of each second to this file.")
    private @Nullable Path csv;

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Override
    public Integer call() throws IOException {
        var reports = new ArrayList<Report>();
        for (var file : files) {
            reports.add(ReportFile.read(file));
        }
        requireOneRun(reports.stream().map(Report::schedule).toList());
        var whole = reports.stream().reduce(Report::plus).orElseThrow();
        if (csv != null) {
            long rate = Math.round(whole.schedule().rate());
            var rows = whole.seconds().stream().map(second -> second.csv(rate));
            Files.write(csv, Stream.concat(Stream.of(Second.CSV_HEADER), rows).toList());
        }
        var out = spec.commandLine().getOut();
        whole.lines().forEach(out::println);
        out.println(whole.conclusion());
        out.println(whole.summary());
        return whole.passed() ? 0 : 1;
    }

    private static void requireOneRun(List<Schedule> given) {
        var first = given.getFirst();
        int clients = first.share().of();
        var parts = IntStream.rangeClosed(1, clients)
                .mapToObj(number -> first.of(new Share(number, clients)))
                .toList();
        if (given.size() != clients || !given.containsAll(parts)) {
            throw new Failure("The reports must be those of one run, with each of its " + clients + " parts once");
        }
    }
}
