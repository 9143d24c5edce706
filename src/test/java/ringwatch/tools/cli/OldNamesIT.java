package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.tools.cli.StoredCluster.get;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.client.Call;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Opens what earlier releases stored under names that are now spelt another way. {@link StoredMishaps} tells 0.1.0's story. */
class OldNamesIT {
    private static final Path ARCHIVE = Path.of("src/test/resources/stored/0.1.0-spellings.tar.gz");

    @TempDir
    Path folder;

    @BeforeEach
    void unpack() throws Exception {
        StoredCluster.tar(
                folder, "--no-same-owner", "-xzf", ARCHIVE.toAbsolutePath().toString());
    }

    @Test
    void itsNodesRespellThemselvesThoughOneIsKilledAndComesLate() throws Exception {
        try (var _ = StoredCluster.takeTurn();
                var cluster = new LocalCluster(folder, 5)) {
            for (int node = 0; node < 5; node++) {
                cluster.start(node);
            }
            var edges = cluster.folder().dataFolder(4).resolve("graph/edges").toFile();
            cluster.await("the search", () -> edges.list((_, name) -> name.startsWith("old-names-")).length > 0);
            cluster.kill(4);
            for (int node = 0; node < 4; node++) {
                cluster.awaitReady(node);
            }
            assertIsRespelt(cluster);

            cluster.restart();
            cluster.kill(0);
            cluster.kill(1);
            assertThat(reasons(cluster, "Z1,RC,RINGDEFF:1,5,\nZ2,TC,TA,90,2026-06-04T09:00:00\nZ3,Z,KEPTDEFF:1,5,\n"))
                    .containsExactly("Z1 []", "Z2 [\"ring\"]", "Z3 [\"mule\"]");
            cluster.restart();
            cluster.run("audit").succeeded();
        }
    }

    @Test
    void aMemberThatIsDeclaredLostBeforeTheRespellingIsReplacedWithoutAWait() throws Exception {
        try (var _ = StoredCluster.takeTurn();
                var cluster = new LocalCluster(folder, 5)) {
            for (int node = 0; node < 4; node++) {
                cluster.start(node);
            }
            cluster.await(
                    "the wait for node 4",
                    () -> cluster.status().stream()
                                    .filter(node -> node.toString().contains("waits to hear from nodes [4]"))
                                    .count()
                            == 4);

            cluster.run("nodes lost", 4).succeeded();

            for (int node = 0; node < 4; node++) {
                cluster.awaitReady(node);
            }
            cluster.await(
                    "three copies of every shard",
                    () -> LocalCluster.metric(cluster.clientOf(0), "ringwatch_fewest_copies") == 3);
        }
    }

    @Test
    void itsBackupRestoresRespelt() throws Exception {
        try (var cluster = LocalCluster.up(folder.resolve("restored"), 5, "--restore", folder.resolve("backup"))) {
            assertIsRespelt(cluster);
            cluster.run("audit").succeeded();
        }
    }

    /** Its archive also holds the files that made it, in which some {@code Ë}s are two characters, and a phone has a {@code (0)}. */
    @Test
    void aClusterOfTheSecondReleaseIsRespeltToo(@TempDir Path second) throws Exception {
        var archive = ARCHIVE.resolveSibling("fd837d6-spellings.tar.gz");
        StoredCluster.tar(
                second, "--no-same-owner", "-xzf", archive.toAbsolutePath().toString());
        try (var _ = StoredCluster.takeTurn();
                var cluster = new LocalCluster(second, 5)) {
            cluster.restart();

            cluster.run("submit", second.resolve("data-set/live.csv")).succeeded();
            assertThat(reasons(
                            cluster,
                            "R3,B,A,90,2026-01-01T12:00:00\nN1,V,MZO\u00cb,5,\nN2,W,MZOE\u0308,5,\nN3,X,KIN,5,\n"))
                    .containsExactly("R3 [\"ring\"]", "N1 [\"mule\"]", "N2 [\"mule\"]", "N3 [\"near_mule\"]");
            cluster.run("audit").succeeded();
        }
    }

    /** Its archive also holds the files that made it, with labelled IBANs, a masked account, fillers, and a column of yen. */
    @Test
    void soIsOneOfTheThird(@TempDir Path third) throws Exception {
        var archive = ARCHIVE.resolveSibling("842b30a7-labels.tar.gz");
        StoredCluster.tar(
                third, "--no-same-owner", "-xzf", archive.toAbsolutePath().toString());
        try (var _ = StoredCluster.takeTurn();
                var cluster = new LocalCluster(third, 5)) {
            cluster.restart();

            cluster.run("submit", third.resolve("data-set/live.csv"), "--ignore-column=Ccy")
                    .succeeded();
            assertThat(cluster.run("import", third.resolve("data-set")).out().lines())
                    .map(line -> line.substring(0, line.indexOf(" (")))
                    .containsExactly(
                            "accounts.csv: 0 rows saved, 4 saved earlier, 0 refused",
                            "identifiers.csv: 0 rows saved, 2 saved earlier, 4 refused",
                            "flags.csv: 0 rows saved, 2 saved earlier, 0 refused",
                            "history.csv: 1 rows saved, 1 saved earlier, 0 refused");
            assertThat(reasons(cluster, """
                            label,P1,DE89370400440532013000,5,
                            filler,P2,STRANGER,5,
                            mask,P3,OTHER,5,
                            kin,P4,KIN,5,
                            ring,C,A,81,2026-06-13T12:00:00
                            """))
                    .containsExactly(
                            "label [\"mule\"]", "filler []", "mask []", "kin [\"near_mule\"]", "ring [\"ring\"]");
            cluster.run("audit").succeeded();
        }
    }

    /** In the second release's backup the bank {@code north} has sent {@code T1}, and has lost its only token. */
    @Test
    void searchFindsTheTransferOfABankThatTheSecondReleaseRevoked(@TempDir Path second) throws Exception {
        var archive = ARCHIVE.resolveSibling("fd837d6-revoked-bank.tar.gz");
        StoredCluster.tar(
                second, "--no-same-owner", "-xzf", archive.toAbsolutePath().toString());
        try (var cluster = LocalCluster.up(second.resolve("restored"), 5, "--restore", second.resolve("backup"))) {
            assertThat(get(cluster, "/v1/search?q=T1").findValuesAsString("id")).containsExactly("north:T1");
        }
    }

    @Test
    void aBareNumberThatCameAfterTheUpgradeIsNoBanksAccount() throws Exception {
        try (var cluster = LocalCluster.up(folder.resolve("restored"), 5, "--restore", folder.resolve("backup"))) {
            cluster.client()
                    .post("/v1/flags", "{\"subject\":\"SB4709748453205\",\"flag\":\"mule\"}")
                    .join()
                    .orThrow();

            assertThat(reasons(cluster, "bank,P1,AAAAINBB:SB4709748453205,5,\nbare,P2,SB4709748453205,5,\n"))
                    .containsExactly("bank []", "bare [\"mule\"]");
        }
    }

    private void assertIsRespelt(LocalCluster cluster) throws Exception {
        var shown = JsonMapper.shared().readTree(folder.resolve("answers.json"));
        for (var feed : List.of("decisions", "alerts")) {
            StoredClusterStory.assertHasAllOf(
                    shown.required(feed), get(cluster, "/v1/" + feed).required("items"), feed);
        }
        var resends = Files.writeString(folder.resolve("again.csv"), """
                id,payer,payee,amount,time
                R2,RINGDEFFXXX:1,RC,95,2026-06-02T09:00:00
                R2,RINGDEFF:1,RC,95,2026-06-02T09:00:00
                """);
        var first = get(cluster, "/v1/transfers/R2").required("position");
        assertThat(cluster.run("submit", resends).succeeded().jsonLines())
                .map(row -> row.required("position"))
                .containsExactly(first, first);

        assertThat(reasons(cluster, """
                        iban,HC,HA,90,2026-06-03T09:00:00
                        both,BC,BA,89,2026-06-04T09:00:00
                        tail,TC,TA,90,2026-06-03T09:00:00
                        flag,P1,DE23100000000000000099,5,
                        late,P2,LATEDEFF:1,5,
                        kept1,P3,KEPTDEFF:1,5,
                        kept2,P4,KEPTDEFF:2,5,
                        freed,P5,FREEDEFF:1,5,
                        paid,P6,FRIEND,5,
                        phone,P7,PHONED,5,
                        kin,P8,KINNDEFF:1,5,
                        none,P9,STRANGER,5,
                        mail,P10,NOMAIL,5,
                        round,P11,ROUNDED,5,
                        """))
                .containsExactly(
                        "iban [\"ring\"]",
                        "both [\"ring\"]",
                        "tail [\"ring\"]",
                        "flag [\"mule\"]",
                        "late [\"mule\"]",
                        "kept1 [\"mule\"]",
                        "kept2 [\"mule\"]",
                        "freed []",
                        "paid [\"near_mule\"]",
                        "phone [\"near_mule\"]",
                        "kin [\"near_mule\"]",
                        "none []",
                        "mail []",
                        "round []");

        assertThat(account(cluster, "TWICDEFF:1").required("customer").asString())
                .isEqualTo("second");
        assertThat(account(cluster, "SELFDEFF:1").required("account").asString())
                .isEqualTo("SELFDEFF:1");
        assertThat(account(cluster, "STRANGER").required("country").asString()).isEqualTo("UK");
        assertThat(account(cluster, "4.61394E+18").required("flags")).hasToString("[\"mule\"]");
        assertThat(get(cluster, "/v1/transfers/H3").required("payee").asString())
                .isEqualTo("1.23457E+17");
        assertThat(get(cluster, "/v1/neighbours?kind=account&id=KEPTDEFF:1").toString())
                .contains("Seen before");
    }

    /** By the alerts, which come even if a slow machine makes a row time out. */
    private List<String> reasons(LocalCluster cluster, String rows) throws Exception {
        StoredCluster.submit(cluster, folder, rows);
        var alerts = cluster.feed("alerts");
        return rows.lines()
                .map(row -> row.substring(0, row.indexOf(',')))
                .map(id -> id + " "
                        + alerts.stream()
                                .filter(alert ->
                                        alert.required("transfer").asString().equals(id))
                                .map(alert -> alert.required("kind"))
                                .toList())
                .toList();
    }

    private static JsonNode account(LocalCluster cluster, String id) {
        return get(cluster, "/v1/accounts/" + Call.encode(id));
    }
}
