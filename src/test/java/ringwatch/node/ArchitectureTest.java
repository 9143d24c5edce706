package ringwatch.node;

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
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    private static final JavaClasses CODE = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("ringwatch");

    /** What the simulator runs. */
    private static final String[] CORE = {
        "ringwatch.model",
        "ringwatch.wire",
        "ringwatch.loop",
        "ringwatch.log",
        "ringwatch.graph",
        "ringwatch.graph.runs",
        "ringwatch.graph.reference",
        "ringwatch.ledger",
        "ringwatch.cluster",
        "ringwatch.ingest",
        "ringwatch.write",
        "ringwatch.retention",
        "ringwatch.announce",
        "ringwatch.check..",
        "ringwatch.sink",
        "ringwatch.node"
    };

    /** One class only assembles the program, by listing the commands. */
    @Test
    void dependenciesPointOneWay() {
        slices().matching("ringwatch.(*)..")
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
                                "ringwatch.machine",
                                "ringwatch.api",
                                "ringwatch.client",
                                "ringwatch.cli",
                                "ringwatch.graph.disk",
                                "ringwatch.log.ratis")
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
                .resideInAPackage("ringwatch.oracle")
                .should()
                .onlyDependOnClassesThat(resideInAnyPackage("ringwatch.oracle", "ringwatch.model")
                        .or(not(resideInAnyPackage("ringwatch.."))))
                .check(CODE);
    }
}
