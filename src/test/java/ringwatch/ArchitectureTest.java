package ringwatch;

import static com.tngtech.archunit.base.DescribedPredicate.alwaysTrue;
import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.simpleName;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    private static final JavaClasses CODE = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("ringwatch");

    /** Each may use only those after it. */
    private static final List<String> GROUPS =
            List.of("tools", "node", "serve", "pipeline", "cluster", "store", "client", "base");

    /** What the simulator runs. */
    private static final String[] CORE = {
        "ringwatch.node",
        "ringwatch.node.upgrade",
        "ringwatch.serve",
        "ringwatch.serve.query",
        "ringwatch.serve.casework",
        "ringwatch.serve.backtest",
        "ringwatch.pipeline..",
        "ringwatch.cluster.*",
        "ringwatch.store",
        "ringwatch.store.edges",
        "ringwatch.store.reference",
        "ringwatch.base.model",
        "ringwatch.base.wire",
        "ringwatch.base.loop"
    };

    @Test
    void everyClassIsInAGroup() {
        classes()
                .that()
                .doNotHaveSimpleName("package-info")
                .should()
                .resideInAnyPackage(packagesOf(GROUPS))
                .check(CODE);
    }

    @Test
    void aGroupUsesOnlyThoseBelowIt() {
        for (int i = 1; i < GROUPS.size(); i++) {
            noClasses()
                    .that()
                    .resideInAPackage("ringwatch." + GROUPS.get(i) + "..")
                    .should()
                    .dependOnClassesThat()
                    .resideInAnyPackage(packagesOf(GROUPS.subList(0, i)))
                    .check(CODE);
        }
    }

    /** One class only assembles the program, by listing the commands. */
    @Test
    void noPackagesFormACycle() {
        slices().matching("ringwatch.(**)")
                .should()
                .beFreeOfCycles()
                .ignoreDependency(simpleName("Main"), alwaysTrue())
                .check(CODE);
    }

    @Test
    void theCoreKnowsNothingOfTheWorld() {
        noClasses()
                .that()
                .resideInAnyPackage(CORE)
                .should()
                .dependOnClassesThat(resideInAnyPackage(
                                "java.net..",
                                "java.nio.file..",
                                "java.nio.channels..",
                                "io.netty..",
                                "io.vertx..",
                                "org.rocksdb..",
                                "org.apache.ratis..",
                                "ringwatch.node.machine",
                                "ringwatch.serve.api",
                                "ringwatch.client",
                                "ringwatch.tools..",
                                "ringwatch.store.disk",
                                "ringwatch.cluster.log.ratis")
                        .or(belongToAnyOf(Thread.class, Executors.class, ThreadLocalRandom.class)))
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Instant.class, "now")
                .check(CODE);
    }

    @Test
    void theOracleSharesNothingButTheModel() {
        classes()
                .that()
                .resideInAPackage("ringwatch.tools.oracle")
                .should()
                .onlyDependOnClassesThat(resideInAnyPackage("ringwatch.tools.oracle", "ringwatch.base.model")
                        .or(not(resideInAnyPackage("ringwatch.."))))
                .check(CODE);
    }

    private static String[] packagesOf(List<String> groups) {
        return groups.stream().map(group -> "ringwatch." + group + "..").toArray(String[]::new);
    }
}
