package ringwatch.tools.generate;

import static java.nio.file.StandardOpenOption.CREATE_NEW;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.ClusterFolder;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.command.Failure;
import ringwatch.tools.command.Printing;
import ringwatch.tools.dataset.Settling;

/** {@code ringwatch generate}. */
@Command(
        name = "generate",
        sortOptions = false,
        description = "Makes a data set with planted fraud: as files in FOLDER, or straight into the cluster at --dir.")
public final class GenerateCommand extends Printing implements Callable<Integer> {
    @Parameters(arity = "0..1", paramLabel = "FOLDER", description = "Where to write the CSV files.")
    private @Nullable Path folder;

    @Option(names = "--dir", paramLabel = "DIR", description = "Load this cluster instead, with all but live traffic.")
    private @Nullable Path dir;

    @Mixin
    private WorkloadOptions workload = new WorkloadOptions();

    @Option(
            names = "--live",
            paramLabel = "N",
            description = "Transfers in live.csv, rounded up to a thousand. Default: ${DEFAULT-VALUE}.")
    private long live = 100_000;

    @Option(
            names = "--only",
            split = ",",
            paramLabel = "NAME",
            description = "Only some of high_risk, accounts, identifiers, flags, history, live and planted.")
    private List<String> only = List.of();

    @Override
    public Integer call() throws IOException {
        if (live < 0) {
            throw mistake("--live cannot be negative");
        }
        if (folder != null && dir == null) {
            write(folder);
        } else if (dir != null && folder == null) {
            load(new ClusterFolder(dir));
        } else {
            throw mistake("Give either a FOLDER or --dir");
        }
        return 0;
    }

    private void write(Path into) throws IOException {
        var all = Sheet.all(workload.meridian(), Math.ceilDiv(live, Meridian.BLOCK), Blueprint.DEFAULT_CURRENCY);
        var sheets = chosen(all, Sheet::name);
        for (var sheet : sheets) {
            if (Files.exists(file(into, sheet))) {
                throw new Failure(file(into, sheet) + " exists already. Choose a new folder");
            }
        }
        Files.createDirectories(into);
        for (var sheet : sheets) {
            try (var out = Files.newBufferedWriter(file(into, sheet), CREATE_NEW)) {
                sheet.write(workload.share(), out);
            }
            out().println("Wrote " + file(into, sheet));
        }
    }

    private void load(ClusterFolder cluster) {
        var parts = chosen(Arrays.asList(Part.values()), Part::label);
        var meridian = workload.meridian();
        try (var client = new RingwatchClient(cluster)) {
            for (var part : parts) {
                Loading.load(client, meridian, part, workload.share(), out());
            }
            if (parts.contains(Part.HISTORY)) {
                Settling.await(client, out()::println);
            }
        }
    }

    private <T> List<T> chosen(List<T> all, Function<T, String> name) {
        var names = all.stream().map(name).toList();
        if (!names.containsAll(only)) {
            throw mistake("--only takes " + names + " here, not " + only);
        }
        return all.stream()
                .filter(each -> only.isEmpty() || only.contains(name.apply(each)))
                .toList();
    }

    private static Path file(Path folder, Sheet sheet) {
        return folder.resolve(sheet.name() + ".csv");
    }
}
