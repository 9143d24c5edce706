package ringwatch.tools.export;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ringwatch export}. Secrets come only from files. */
@Command(
        name = "export",
        description = "Copies results, outcomes and changes to PostgreSQL or Kafka, each exactly once.")
public final class ExportCommand {
    @Command(name = "postgres", description = "Follows the results into tables.")
    void postgres(
            @Mixin ExportOptions options,
            @Option(
                            names = "--url",
                            required = true,
                            paramLabel = "URL",
                            description = "jdbc:postgresql://HOST:PORT/DATABASE?user=NAME")
                    String url,
            @Option(names = "--password-file", paramLabel = "FILE", description = "Default: look in ~/.pgpass.")
                    Optional<Path> passwordFile,
            @Option(
                            names = "--schema",
                            defaultValue = "ringwatch",
                            paramLabel = "NAME",
                            description = "Where the tables go. Default: ${DEFAULT-VALUE}.")
                    String schema)
            throws IOException, InterruptedException {
        var password = passwordFile.isPresent() ? ExportOptions.secret(passwordFile.get()) : null;
        options.exportTo(new PostgresTarget(url, Optional.ofNullable(password), schema, options.furtherFeeds()));
    }

    @Command(name = "kafka", description = "Follows the results into topics.")
    void kafka(
            @Mixin ExportOptions options,
            @Mixin KafkaOptions kafka,
            @Option(
                            names = "--copies",
                            paramLabel = "N",
                            description =
                                    "Of each new topic. Default: 3, or fewer if Kafka is set up with fewer brokers.")
                    Optional<Integer> copies)
            throws IOException, InterruptedException {
        options.exportTo(
                new KafkaTarget(kafka.brokers, kafka.properties(), kafka.prefix, copies, options.furtherFeeds()));
    }
}
