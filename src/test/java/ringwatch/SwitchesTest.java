package ringwatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.source.tree.CaseLabelTree;
import com.sun.source.tree.CaseTree;
import com.sun.source.tree.CompilationUnitTree;
import com.sun.source.tree.DefaultCaseLabelTree;
import com.sun.source.tree.SwitchExpressionTree;
import com.sun.source.tree.SwitchTree;
import com.sun.source.tree.Tree;
import com.sun.source.util.JavacTask;
import com.sun.source.util.TreeScanner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.model.Reason;

/** Without a default, the compiler finds each switch that a new kind of event or a new reason has to be added to. */
class SwitchesTest {
    private static final Set<String> REASONS =
            Arrays.stream(Reason.values()).map(Reason::name).collect(Collectors.toSet());

    @Test
    void noSwitchOnEventsOrReasonsHasADefault() throws IOException {
        assertThat(defaultsIn(Path.of("src/main/java"))).isEmpty();
    }

    @Test
    void aDefaultIsFoundAlsoAsAPatternThatTakesEveryEvent(@TempDir Path folder) throws IOException {
        Files.writeString(folder.resolve("A.java"), """
                class A {
                    void a(Event e) { switch (e) { case Event.Live _ -> {} default -> {} } }
                    int b(Event e) { return switch (e) { case Event.Live _ -> 1; case Event _ -> 0; }; }
                    int c(Reason r) { return switch (r) { case RING -> 1; default -> 0; }; }
                    int d(Day d) { return switch (d) { case MONDAY -> 1; default -> 0; }; }
                }
                """);

        assertThat(defaultsIn(folder)).hasSize(3);
    }

    private static List<String> defaultsIn(Path folder) throws IOException {
        var compiler = ToolProvider.getSystemJavaCompiler();
        var found = new ArrayList<String>();
        try (var files = compiler.getStandardFileManager(null, null, null);
                var paths = Files.walk(folder)) {
            var sources = files.getJavaFileObjectsFromPaths(
                    paths.filter(path -> path.toString().endsWith(".java")).toList());
            for (var unit : ((JavacTask) compiler.getTask(null, files, null, null, null, sources)).parse()) {
                unit.accept(new Finder(unit), found);
            }
        }
        return found;
    }

    private static final class Finder extends TreeScanner<Void, List<String>> {
        private final CompilationUnitTree unit;

        Finder(CompilationUnitTree unit) {
            this.unit = unit;
        }

        @Override
        public Void visitSwitch(SwitchTree tree, List<String> found) {
            look(tree.getExpression(), tree.getCases(), found);
            return super.visitSwitch(tree, found);
        }

        @Override
        public Void visitSwitchExpression(SwitchExpressionTree tree, List<String> found) {
            look(tree.getExpression(), tree.getCases(), found);
            return super.visitSwitchExpression(tree, found);
        }

        private void look(Tree selector, List<? extends CaseTree> cases, List<String> found) {
            var file = unit.getSourceFile().getName();
            var labels = cases.stream()
                    .<CaseLabelTree>flatMap(each -> each.getLabels().stream())
                    .toList();
            var named = labels.stream()
                    .filter(label -> !(label instanceof DefaultCaseLabelTree))
                    .map(Object::toString)
                    .toList();
            boolean isWatched = file.endsWith("/Event.java")
                    || named.stream().anyMatch(label -> label.startsWith("Event."))
                    || REASONS.containsAll(named);
            boolean takesAll = named.size() < labels.size()
                    || named.stream().anyMatch(label -> label.matches("(Event|Object) \\w*"));
            if (isWatched && takesAll) {
                found.add(file + ": switch " + selector);
            }
        }
    }
}
