package ringwatch.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Currency;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.ratis.util.FileUtils;
import ringwatch.base.config.Blueprint;
import ringwatch.client.Call;
import ringwatch.serve.iso.Messages;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Makes the archive that {@link StoredClusterIT} opens: a cluster that was stopped, took more events and was
 * killed, a backup of it with its key, its tokens, some calls to send again, and what it answered just before.
 */
final class StoredCluster {
    /** The log and the ledger name their members' addresses, so these stay. Hardly anything else listens there. */
    static final String HOST = "127.87.0.1";

    static final int BASE_PORT = 16_400;

    private static final List<String> CALLS = List.of(
            "/v1/decisions",
            "/v1/alerts",
            "/v1/cases",
            "/v1/resolutions",
            "/v1/outcomes",
            "/v1/changes?limit=20",
            "/v1/transfers/F1/file",
            "/v1/transfers/W3/alerts",
            "/v1/totals",
            "/v1/rules",
            "/v1/retention",
            "/v1/queue?view=largest",
            "/v1/queue?view=closed",
            "/v1/accounts/MULE",
            "/v1/accounts/SHOP",
            "/v1/accounts/SELF",
            "/v1/accounts/LATE",
            "/v1/accounts/LATER",
            "/v1/neighbours?kind=account&id=LATER",
            "/v1/transfers/H1",
            "/v1/transfers/R3/file",
            "/v1/transfers/N1/file",
            "/v1/transfers/N3/file",
            "/v1/transfers/north:B1",
            "/v1/neighbours?kind=account&id=MULE",
            "/v1/accounts/FB",
            "/v1/accounts/TREASURY",
            "/v1/transfers/PT3/file",
            "/v1/waiting?bank=north");

    private final LocalCluster cluster;
    private final Path folder;
    private final ObjectNode tokens = JsonMapper.shared().createObjectNode();

    private final ArrayNode calls = JsonMapper.shared().createArrayNode();

    private StoredCluster(LocalCluster cluster, Path folder) {
        this.cluster = cluster;
        this.folder = folder;
    }

    /** Takes the archive's path. */
    public static void main(String[] args) throws Exception {
        var folder = Files.createTempDirectory("stored-cluster");
        try (var _ = takeTurn();
                var cluster = new LocalCluster(folder, 5)) {
            new StoredCluster(cluster, folder).make();
        }
        pack(
                folder,
                Path.of(args[0]),
                "cluster",
                "backup",
                "backup.key",
                "data-set",
                "tokens.json",
                "answers.json",
                "calls.json");
        FileUtils.deleteFully(folder);
    }

    static void pack(Path folder, Path archive, String... contents) throws IOException, InterruptedException {
        var arguments =
                new ArrayList<>(List.of("--exclude=logs", "--exclude=run", "--exclude=warm-up", "--exclude=LOG*"));
        arguments.addAll(List.of(
                "--owner=0",
                "--group=0",
                "--sort=name",
                "-czf",
                archive.toAbsolutePath().toString()));
        arguments.addAll(List.of(contents));
        tar(folder, arguments.toArray(String[]::new));
    }

    /** Waits until nobody else on this machine uses the stored cluster's ports, by holding one that no node has. */
    static ServerSocket takeTurn() throws InterruptedException {
        var held = new ArrayList<ServerSocket>();
        var _ = LocalNodes.await(
                () -> {
                    try {
                        return held.add(new ServerSocket(BASE_PORT - 1, 1, InetAddress.ofLiteral(HOST)));
                    } catch (IOException _) {
                        return false;
                    }
                },
                Duration.ofMinutes(10));
        return held.getFirst();
    }

    static void tar(Path folder, String... arguments) throws IOException, InterruptedException {
        var line = new ArrayList<>(List.of("tar", "-C", folder.toString()));
        line.addAll(List.of(arguments));
        if (new ProcessBuilder(line).inheritIO().start().waitFor() != 0) {
            throw new IOException("Failed: " + line);
        }
    }

    /** Returns once every check has ended, so that its alerts are there even if its row says timeout. */
    static void submit(LocalCluster cluster, Path folder, String rows) throws IOException, InterruptedException {
        var file = Files.writeString(folder.resolve("live.csv"), "id,payer,payee,amount,time\n" + rows);
        cluster.run("submit", file).succeeded();
        cluster.awaitChecks();
    }

    static JsonNode get(LocalCluster cluster, String path) {
        return cluster.client().get(path).join().orThrow().json();
    }

    private void make() throws IOException, InterruptedException {
        cluster.folder()
                .create(new Blueprint(
                        Collections.nCopies(5, HOST),
                        BASE_PORT,
                        false,
                        false,
                        Currency.getInstance("CHF"),
                        ZoneId.of("Europe/Zurich"),
                        Blueprint.DEFAULT_REBUILD_AFTER));
        cluster.restart();
        importDataSet();
        setUpTheHub();
        catchFraud();
        sendWhatMayComeAgain("P1", "N1", "a");
        closeWeakRing();
        tellOutcomes("1");
        post("/v1/transfers/F1/report", "{'why':'A scam'}");
        phaseInReasons();
        cluster.run("down").succeeded();
        cluster.restart();
        post("/v1/accounts", "{'account':'LATE','customer':'late'}");
        importLateRows();
        tellOutcomes("2");
        submit(cluster, folder, "RP2,EVE,FB,20,\n");
        submit(cluster, folder, "O3,OC,OD,900,2026-06-03T09:00:00\nN3,ANN,MULE,7,\n");
        sendWhatMayComeAgain("P2", "N3", "b");
        cluster.run("backup", folder.resolve("backup")).succeeded();
        record();
    }

    private void importDataSet() throws IOException, InterruptedException {
        var data = Files.createDirectories(folder.resolve("data-set"));
        Files.writeString(
                data.resolve("accounts.csv"), "account,customer,bank,country\nMULE,m,North,CH\nKIN,k,,\nFAR,,,KP\n");
        Files.writeString(data.resolve("identifiers.csv"), "customer,kind,value\nm,device,d-1\nk,device,d-1\n");
        Files.writeString(data.resolve("high_risk.csv"), "country\nKP\n");
        Files.writeString(data.resolve("flags.csv"), "subject,flag\nMULE,mule\nSHOP,exempt\nFREED,mule\n");
        Files.writeString(
                data.resolve("history.csv"), "id,payer,payee,amount,time\nH1,OA,OB,1000,2026-06-01T09:00:00\n");
        cluster.run("import", data).succeeded();
    }

    /** They come after the last checkpoint, so a start has to read their columns in the log. */
    private void importLateRows() throws IOException, InterruptedException {
        var data = Files.createDirectories(folder.resolve("late-rows"));
        Files.writeString(
                data.resolve("accounts.csv"), "account,customer,bank,country\nLATER,later,South,DE\nALONE,,,\n");
        Files.writeString(data.resolve("identifiers.csv"), "customer,kind,value\nlate,device,d-2\nlater,device,d-2\n");
        cluster.run("import", data).succeeded();
    }

    /** Its money rests for two days in a busy account. */
    private void closeWeakRing() throws IOException, InterruptedException {
        submit(
                cluster,
                folder,
                IntStream.range(0, 7)
                        .mapToObj(n -> "BUSY" + n + ",X,WB,100,2026-06-02T09:00:00\n")
                        .collect(Collectors.joining()));
        submit(cluster, folder, "W1,WA,WB,100,2026-06-01T09:00:00\nW2,WB,WC,95,2026-06-03T09:00:00\n");
        submit(cluster, folder, "W3,WC,WA,90,2026-06-04T09:00:00\n");
    }

    /** Of a payment that is saved under its UETR, and found by its {@code TxId}. */
    private void tellOutcomes(String digit) {
        var uetr = digit + "a562c67-ca16-48ba-b074-65581be6f011";
        var payment = Messages.transaction("U" + digit, "8.00").replace("</TxId>", "</TxId><UETR>" + uetr + "</UETR>");
        send(
                "/v1/transfers",
                "application/xml",
                Messages.document(
                        "MU" + digit, payment.replace("NOTPROVIDED", "INVOICE").replace("EUR", "CHF")));
        send(
                "/v1/outcomes",
                "application/xml",
                "<FIToFIPmtStsRpt><TxInfAndSts><OrgnlEndToEndId>INVOICE</OrgnlEndToEndId><OrgnlTxId>U" + digit
                        + "</OrgnlTxId><TxSts>ACSC</TxSts></TxInfAndSts></FIToFIPmtStsRpt>");
        send(
                "/v1/transfers/" + uetr + "/outcome",
                "application/json",
                "{\"outcome\":\"returned\",\"id\":\"R\",\"amount\":3}");
        post("/v1/transfers/" + uetr + "/outcome", "{'outcome':'returned','id':'R2','amount':1}");
        post("/v1/transfers/" + uetr + "/outcome", "{'outcome':'return_rejected','id':'R2'}");
    }

    private void setUpTheHub() {
        post("/v1/flags", "{'subject':'FREED','flag':'mule','remove':true}");
        post("/v1/rules", "{'ring_window':'P30D'}");
        post("/v1/retention", "{'records':'P400D','shortest_edges':'P300D'}");
        tokens.set("bank", post("/v1/tokens", "{'role':'bank','name':'north'}"));
        tokens.set("analyst", post("/v1/tokens", "{'role':'analyst','name':'ada'}"));
        tokens.set("revoked", post("/v1/tokens", "{'role':'admin','name':'gone'}"));
        cluster.client()
                .call(Call.delete("/v1/tokens/" + tokens.at("/revoked/id").asString()))
                .join()
                .orThrow();
    }

    /** What format 6 brought: rules that are no number, three reasons, a flag and two roles. */
    private void phaseInReasons() throws IOException, InterruptedException {
        post("/v1/rules", """
                {'actions':{'pass_through':'watch'},'min_amounts':{'near_mule':'2'},
                 'banks':{'north':{'actions':{'reported':'hold'}}},'banks_resolve':['review'],'duplicate_codes':['X1'],
                 'field_names':{'memo':null},'account_patterns':{'COBADEFF':['####']}}""");
        post("/v1/flags", "{'subject':'TREASURY','flag':'trusted'}");
        tokens.set("switch", post("/v1/tokens", "{'role':'switch','name':'gateway'}"));
        tokens.set("archiver", post("/v1/tokens", "{'role':'archiver','name':'off-site'}"));
        submit(cluster, folder, """
                FM1,MULE,SHOP,30,
                north:RP1,EVE,FB,20,
                PT1,PA,PASS,2000,2026-06-01T09:00:00
                PT2,PB,PASS,2000,2026-06-01T10:00:00
                PT3,PASS,FAR,3900,2026-06-01T11:00:00
                """);
    }

    private void catchFraud() throws IOException, InterruptedException {
        submit(cluster, folder, """
                R1,RA,RB,100,
                R2,RB,RC,95,
                R3,RC,RA,90,
                N1,ANN,MULE,50,
                N2,BOB,KIN,60,
                F1,FA,FB,500,
                F2,FB,FAR,450,
                S1,SELF,SELF,1,
                north:B1,ZOË,SHOP,12.50,
                O2,OB,OC,950,2026-06-02T09:00:00
                """);
        post("/v1/transfers/R3/actions", "{'action':'reject','why':'A ring'}");
        var path = "/v1/cases/"
                + Call.encode(cluster.feed("cases").getFirst().required("id").asString());
        var file = get(cluster, path + "/file");
        post(
                path + "/actions",
                "{'action':'confirm','why':'Seen','seen':%s,'alerts_through':%s}"
                        .formatted(file.required("seen"), file.required("alerts_through")));
    }

    /** A message, a release that overrules a mule flag, and the beginning of an import. */
    private void sendWhatMayComeAgain(String payment, String held, String digit) {
        var message = Messages.document("M" + payment, Messages.transaction(payment, "8.00"));
        send("/v1/transfers", "application/xml", message.replace("EUR", "CHF"));
        post("/v1/flags", "{'subject':'ANN','flag':'mule'}");
        var actions = "/v1/transfers/" + held + "/actions";
        var release =
                JsonMapper.shared().createObjectNode().put("action", "release").put("why", "Her son");
        var objection =
                cluster.client().post(actions, release.toString()).join().json();
        send(
                actions,
                "application/json",
                release.set("despite", objection.required("despite")).toString());
        post("/v1/flags", "{'subject':'ANN','flag':'mule','remove':true}");
        send("/v1/imports/" + digit.repeat(64) + "/begin", "application/json", "");
    }

    private void send(String path, String type, String body) {
        var reply = cluster.client()
                .call(Call.post(path, type, body.getBytes(UTF_8)))
                .join()
                .orThrow();
        calls.addObject().put("path", path).put("type", type).put("body", body).put("reply", reply.text());
    }

    private void record() throws IOException {
        var answers = JsonMapper.shared().createObjectNode();
        var paths = new ArrayList<>(CALLS);
        cluster.feed("cases")
                .forEach(found -> paths.add(
                        "/v1/cases/" + Call.encode(found.required("id").asString()) + "/file"));
        paths.forEach(path -> answers.set(path, get(cluster, path)));
        Files.writeString(folder.resolve("answers.json"), answers.toPrettyString());
        Files.writeString(folder.resolve("calls.json"), calls.toPrettyString());
        Files.writeString(folder.resolve("tokens.json"), tokens.toPrettyString());
    }

    private JsonNode post(String path, String json) {
        return cluster.client()
                .post(path, json.replace('\'', '"'))
                .join()
                .orThrow()
                .json();
    }
}
