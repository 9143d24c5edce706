package ringwatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import ringwatch.base.wire.Release;

class ReleaseTest {
    @Test
    void theProgramAndItsArchiveHaveOneVersion() throws IOException {
        assertThat(found("<version>(.*)</version>", Path.of("pom.xml")).getFirst())
                .isEqualTo(Release.VERSION);
    }

    @Test
    void theArchiveHasTheChangelogAndNoDeadLink() throws IOException {
        var packed = packed();
        var pages =
                packed.stream().filter(file -> file.toString().endsWith(".md")).toList();
        var targets = new HashSet<String>();
        packed.forEach(file -> targets.addAll(List.of(file.toString(), String.valueOf(file.getParent()))));
        for (var page : pages) {
            found("(?m)^#+ (.*)", page).forEach(heading -> targets.add(page + "#" + anchorOf(heading)));
        }

        var dead = new ArrayList<String>();
        for (var page : pages) {
            found("]\\(([^):\\s]+)\\)", page).stream()
                    .filter(link -> !targets.contains(
                            link.startsWith("#")
                                    ? page + link
                                    : page.resolveSibling(link).normalize().toString()))
                    .forEach(link -> dead.add(page + ": " + link));
        }
        assertThat(pages).contains(Path.of("CHANGELOG.md"), Path.of("docs/upgrading.md"));
        assertThat(dead).isEmpty();
    }

    private static String anchorOf(String heading) {
        return heading.toLowerCase(Locale.ROOT).replaceAll("(?U)[^\\w -]", "").replace(' ', '-');
    }

    private static Set<Path> packed() throws IOException {
        var packed = new HashSet<Path>();
        for (var pattern : found("<include>(.*)</include>", Path.of("packaging/archive.xml"))) {
            var folder = Path.of(pattern.substring(0, pattern.lastIndexOf('/') + 1));
            try (var files = Files.walk(folder, pattern.endsWith("**") ? Integer.MAX_VALUE : 1)) {
                files.filter(FileSystems.getDefault().getPathMatcher("glob:" + pattern)::matches)
                        .forEach(packed::add);
            }
        }
        return packed;
    }

    private static List<String> found(String regex, Path file) throws IOException {
        return Pattern.compile(regex)
                .matcher(Files.readString(file))
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}
