package ringwatch.tools.export;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which Kafka, and which of its topics. */
final class KafkaOptions {
    @Option(names = "--brokers", required = true, paramLabel = "HOST:PORT,...", description = "Any of them.")
    String brokers = "";

    @Option(
            names = "--prefix",
            defaultValue = "ringwatch",
            paramLabel = "NAME",
            description = "The start of the topics' names. Default: ${DEFAULT-VALUE}.")
    String prefix = "";

    @Option(names = "--properties", paramLabel = "FILE", description = "Client settings, such as TLS and SASL.")
    private @Nullable Path propertiesFile;

    Properties properties() throws IOException {
        var properties = new Properties();
        if (propertiesFile != null) {
            try (var reader = Files.newBufferedReader(propertiesFile)) {
                properties.load(reader);
            }
        }
        return properties;
    }
}
