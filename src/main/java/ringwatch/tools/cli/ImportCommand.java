package ringwatch.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import ringwatch.base.input.EventParser;
import ringwatch.tools.command.OnCluster;
import ringwatch.tools.dataset.EarlierReleases;
import ringwatch.tools.dataset.FileOptions;
import ringwatch.tools.dataset.Importer;
import ringwatch.tools.legacy.EarlierImports;

@Command(name = "import", description = "Loads reference data and history. Run again, it loads only what is missing.")
final class ImportCommand extends OnCluster implements Callable<Integer> {
    @Mixin
    private FileOptions files = new FileOptions();

    @Option(
            names = "--overwrite",
            description = "Also save the rows that undo what was changed or removed before this run.")
    private boolean overwrite;

    @Option(
            names = "--new-dialect",
            description = "Read files by the given options alone, and not also by those of their earlier imports.")
    private boolean newDialect;

    @Parameters(paramLabel = "DATASET", description = "A folder of CSV files, plain or .gz.")
    private Path dataSet = Path.of("");

    @Override
    public Integer call() throws IOException {
        var config = dir.folder().config();
        var parser = new EventParser(config.currency(), config.zone());
        try (var client = dir.connect()) {
            var earlier = config.mayHaveOldNames() ? new EarlierImports(client) : EarlierReleases.NONE;
            return new Importer(client, parser, earlier, new ImportProgress(out(), err()))
                            .load(new Importer.Request(
                                    dataSet, files.options(config.currency()), overwrite, newDialect))
                    ? 0
                    : 1;
        }
    }
}
