package ringwatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import ringwatch.tools.cli.Main;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Holds the manual's names to the code. {@code MetricsIT} does that for metrics, and {@code ReleaseTest} for links. */
class ManualTest {
    private static final JsonNode API =
            JsonMapper.shared().readTree(Path.of("src/main/resources/ringwatch/serve/api/openapi.json"));

    private static final List<String> OPTIONS_OF_OTHER_PROGRAMS =
            List.of("--read-only", "--cap-drop", "--network", "--cacert", "--data-binary", "--system", "--now");

    @Test
    void itListsExactlyTheCommands() throws IOException {
        var table = page("cli.md").split("\n## ", 2)[0];
        var listed = found("(?m)^\\| (`.*?`) \\|", table).stream().flatMap(cell -> found("`(.*?)`", cell).stream());

        assertThat(Stream.concat(listed, Stream.of("help")))
                .containsExactlyInAnyOrderElementsOf(
                        Main.commandLine().getSubcommands().keySet());
    }

    @Test
    void itListsExactlyTheRules() throws IOException {
        var listed = found("(?m)^\\| (`.*?`) \\|", page("rules.md")).stream()
                .flatMap(cell -> found("`(.*?)`", cell).stream());
        var body = API.at("/paths/~1v1~1rules/post/requestBody/content/application~1json/schema");

        assertThat(listed)
                .containsExactlyInAnyOrderElementsOf(fieldsOf(body)
                        .filter(field -> !List.of("seen", "metadata").contains(field))
                        .toList());
    }

    @Test
    void eachOptionThatItNamesExists() throws IOException {
        var known = Stream.concat(optionsOf(Main.commandLine()), OPTIONS_OF_OTHER_PROGRAMS.stream());

        assertThat(found("(?<![\\w-])(--[a-z][a-z-]*)", wholeManual()))
                .isNotEmpty()
                .isSubsetOf(known.toList());
    }

    @Test
    void eachCallThatItNamesExists() throws IOException {
        var paths = API.get("paths");

        assertThat(found("((?:(?:GET|POST|PUT|DELETE) )?/v1/[\\w{}:/-]+)", wholeManual()))
                .isNotEmpty()
                .allMatch(call -> paths.propertyStream()
                        .anyMatch(path -> path.getValue().propertyNames().stream()
                                .anyMatch(method -> call.matches(
                                        "((?i)" + method + " )?" + path.getKey().replaceAll("\\{\\w+}", "[^/]+")))));
    }

    private static Stream<String> fieldsOf(JsonNode schema) {
        if (schema.has("$ref")) {
            return fieldsOf(API.at(schema.get("$ref").asString().substring(1)));
        }
        return Stream.concat(
                schema.path("properties").propertyNames().stream(),
                schema.path("allOf").valueStream().flatMap(ManualTest::fieldsOf));
    }

    private static Stream<String> optionsOf(CommandLine command) {
        return Stream.concat(
                command.getCommandSpec().optionsMap().keySet().stream(),
                command.getSubcommands().values().stream().flatMap(ManualTest::optionsOf));
    }

    private static String wholeManual() throws IOException {
        var text = new StringBuilder();
        try (var pages = Files.newDirectoryStream(Path.of("docs"), "*.md")) {
            for (var page : pages) {
                text.append(Files.readString(page));
            }
        }
        return text.toString();
    }

    private static String page(String name) throws IOException {
        return Files.readString(Path.of("docs", name));
    }

    private static List<String> found(String regex, String text) {
        return Pattern.compile(regex)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}
