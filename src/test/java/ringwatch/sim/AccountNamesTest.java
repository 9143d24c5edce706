package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.iso.Messages.document;
import static ringwatch.serve.iso.Messages.toAccount;
import static ringwatch.serve.iso.Messages.transaction;
import static ringwatch.serve.iso.Messages.transfers;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.legacy.EarlierTransfers;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Outcome;

/** Accounts whose names agree, and whose issuers do not. */
class AccountNamesTest {
    private static final String BIC = "<BICFI>BNPAFRPP</BICFI>";

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void ofThoseThatRaceForANameExactlyOneIsEverSaved(long seed) {
        var cluster = SimulatedCluster.withSeed(seed);
        var races = new ArrayList<List<Transfer>>();
        for (int number = 100; number < 140; number++) {
            var rivals =
                    List.of(payment("N", number, "North"), payment("S", number, "South"), payment("E", number, "East"));
            rivals.forEach(it -> cluster.clients.submit(cluster.scheduler.pick(cluster.hosts), List.of(it)));
            races.add(rivals);
            cluster.runFor(ofMillis(3));
            if (number == 120) {
                cluster.faults.emptyDisk(cluster.followers().getFirst());
                cluster.faults.kill(cluster.leader());
            }
        }
        cluster.healAndCheck();

        var rows = cluster.rows().stream().map(row -> row.id()).toList();
        assertThat(races).allSatisfy(rivals -> {
            assertThat(rivals).filteredOn(it -> rows.contains(it.id())).hasSize(1);
            assertThat(rivals)
                    .filteredOn(it -> last(cluster, it) instanceof Outcome.NameTaken)
                    .hasSize(2);
        });
    }

    @Test
    void inALargeMessageTheFirstKeepsTheNameAndAllStayInOrder() {
        var cluster = SimulatedCluster.withSeed(1);
        var message = transfers(document(
                "M",
                IntStream.range(0, 600)
                        .mapToObj(i ->
                                i % 2 == 0 ? toAccount("T" + i, "A" + i % 150, "I" + i) : transaction("T" + i, "5"))
                        .toArray(String[]::new)));

        cluster.clients.submitOnce(cluster.leader(), message, _ -> {});
        cluster.runUntil("it is answered", cluster.clients::areIdle);

        var positions = new ArrayList<Long>();
        for (int i = 0; i < message.size(); i++) {
            var outcome = last(cluster, message.get(i));
            if (i % 2 == 0 && i >= 150) {
                assertThat(outcome).isInstanceOf(Outcome.NameTaken.class);
            } else {
                positions.add(((Outcome.Decided) outcome).row().position());
            }
        }
        assertThat(positions).isSorted();
    }

    @Test
    void aHubsWordOnAPayeeStandsAndTheAccountsBankGoesOnWithoutAnAdmin() {
        var cluster = SimulatedCluster.withSeed(1);
        var _ = send(cluster, toAccount("S1", "A100", "South"));
        var own = fromNorth("A100", transaction("N1", "5"));

        assertThat(send(cluster, own)).containsExactly("NameTaken");
        assertThat(send(
                        cluster,
                        own.replace("<Issr>North</Issr>", ""),
                        fromNorth("NORTH-A100", transaction("N2", "5"))))
                .containsExactly("Decided", "Decided");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<Issr>South</Issr>",
                "<SchmeNm><Cd>BBAN</Cd></SchmeNm>",
                "<SchmeNm><Cd>BBAN</Cd></SchmeNm><Issr>North</Issr>"
            })
    void anAccountsOwnPaymentOverrulesWhatAnotherBankSaidOfIt(String qualifiers) {
        var cluster = SimulatedCluster.withSeed(1);
        var paid = qualified("S1", qualifiers);
        assertThat(sendAs("south", cluster, paid)).containsExactly("Decided");

        assertThat(sendAs("north", cluster, fromNorth("4711", toAccount("N1", "B1", "North"))))
                .containsExactly("Decided");

        assertThat(sendAs("south", cluster, paid, paid.replace(">S1<", ">S2<")))
                .containsExactly("Decided", "NameTaken");
        assertThat(sendAs("east", cluster, toAccount("E1", "4711", "North"))).containsExactly("Decided");
    }

    @Test
    void butNotOnceAPaymentOfItsOwnHasBorneThatOut() {
        var cluster = SimulatedCluster.withSeed(1);
        var own = fromNorth("A100", transaction("N1", "5"));
        var _ = sendAs("south", cluster, toAccount("S1", "A100", "North"));

        assertThat(sendAs("north", cluster, own)).containsExactly("Decided");
        assertThat(sendAs("north", cluster, own.replace(">N1<", ">N2<").replace(">North<", ">East<")))
                .containsExactly("NameTaken");
    }

    @ParameterizedTest
    @CsvSource({"0002, NameTaken", "0001, Decided"})
    void anIssuerAndABranchAreOneOnlyUnderOneId(String branch, String second) {
        var byIssuer = toAccount("A", "4711", "0001");
        var byBranch = atBranch(branch, transaction("B", "5"));

        assertThat(send(SimulatedCluster.withSeed(1), byIssuer, byBranch)).containsExactly("Decided", second);
        assertThat(send(SimulatedCluster.withSeed(1), byBranch, byIssuer)).containsExactly("Decided", second);
    }

    @Test
    void soAlsoWhenTheyRace() {
        var cluster = SimulatedCluster.withSeed(1);
        var rivals = transfers(document("M", toAccount("A", "4711", "0001"), atBranch("0002", transaction("B", "5"))));

        cluster.clients.submit(cluster.followers().getFirst(), List.of(rivals.getFirst()));
        cluster.clients.submit(cluster.followers().getLast(), List.of(rivals.getLast()));
        cluster.healAndCheck();

        assertThat(rivals)
                .filteredOn(it -> last(cluster, it) instanceof Outcome.NameTaken)
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBranchMayComeWithFewerOrMoreOfItsIdsButNoOthers(boolean fewerFirst) {
        var fewer = transaction("A", "5").replace(BIC, BIC + sortCode("200001"));
        var more = atBranch("0001", fewer.replace(">A<", ">B<"));

        assertThat(send(
                        SimulatedCluster.withSeed(1),
                        fewerFirst ? fewer : more,
                        fewerFirst ? more : fewer,
                        atBranch("0002", fewer.replace(">A<", ">C<"))))
                .containsExactly("Decided", "Decided", "NameTaken");
    }

    private static String atBranch(String id, String transaction) {
        return transaction.replace("</FinInstnId>", "</FinInstnId><BrnchId><Id>" + id + "</Id></BrnchId>");
    }

    @ParameterizedTest
    @EnumSource(names = {"MULE", "EXEMPT_ACCOUNT"})
    void noAccountTakesTheFlagOfAnother(Flag flag) {
        var cluster = SimulatedCluster.withSeed(1);
        var _ = sendAs("south", cluster, toAccount("S1", "A100", "South"));
        new Staff(cluster).save(null, new Event.Flagged(Name.of("BNPAFRPP:A100"), flag, false));

        assertThat(sendAs("north", cluster, fromNorth("A100", transaction("N1", "5"))))
                .containsExactly("NameTaken");
    }

    @Test
    void aPaymentToAnotherAgentWasNotToThePayersAccount() {
        var cluster = SimulatedCluster.withSeed(1);
        var member = "<ClrSysMmbId><ClrSysId><Cd>%s</Cd></ClrSysId><MmbId>7</MmbId></ClrSysMmbId>";
        var own = fromNorth("A100", transaction("N1", "5"));
        var _ = sendAs("south", cluster, toAccount("S1", "A100", "North").replace(BIC, member.formatted("GBDSC")));
        var _ = sendAs("south", cluster, toAccount("S2", "A100", "North").replace(BIC, BIC + sortCode("1")));

        assertThat(sendAs(
                        "north",
                        cluster,
                        own.replaceFirst(BIC, member.formatted("AUBSB")),
                        own.replaceFirst(BIC, BIC + sortCode("2"))))
                .containsExactly("NameTaken", "NameTaken");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<ClrSysMmbId><ClrSysId><Cd>GBDSC</Cd></ClrSysId><MmbId>%s</MmbId></ClrSysMmbId></FinInstnId>",
                "<Othr><Id>%s</Id></Othr></FinInstnId>",
                "</FinInstnId><BrnchId><Id>%s</Id><Nm>High Street</Nm></BrnchId>",
                "</FinInstnId><BrnchId><LEI>%s</LEI></BrnchId>",
                "</FinInstnId><BrnchId><Nm>%s</Nm></BrnchId>"
            })
    void twoBranchesHaveTwoAccountsWhicheverElementNamesThem(String branch) {
        assertThat(send(
                        SimulatedCluster.withSeed(1),
                        transaction("A", "5").replace(BIC, BIC + sortCode("200001")),
                        transaction("B", "5").replace("</FinInstnId>", branch.formatted("200002")),
                        transaction("C", "5").replace("</FinInstnId>", branch.formatted("20-00-01")),
                        transaction("D", "5")))
                .containsExactly("Decided", "NameTaken", "Decided", "Decided");
    }

    @Test
    void aBranchAndTheOtherQualifiersMayEachBeLeftOut() {
        var atBranch = BIC + sortCode("1");

        assertThat(send(
                        SimulatedCluster.withSeed(1),
                        toAccount("A", "A1", "North"),
                        toAccount("B", "A1", "North").replace(BIC, atBranch),
                        transaction("C", "5").replace("4711", "A1").replace(BIC, atBranch),
                        toAccount("D", "A1", "South").replace(BIC, atBranch)))
                .containsExactly("Decided", "Decided", "Decided", "NameTaken");
    }

    @Test
    void whatFormat5SavedOfTwoBranchesKeepsItsRowsAndItsName() {
        var cluster = SimulatedCluster.inFormat(5, 1);
        var first = toAccount("A", "A1", "North").replace(BIC, BIC + sortCode("1"));
        var second = toAccount("B", "A1", "North").replace(BIC, BIC + sortCode("2"));
        var asThen = transfers(document("M", first, second)).stream().map(EarlierTransfers::inFormat5);
        assertThat(send("hub", cluster, asThen.toList())).containsExactly("Decided", "Decided");

        cluster.ask(node -> node.controls().raiseFormat());
        cluster.runFor(ofSeconds(3));

        assertThat(send(cluster, first.replace(">A<", ">C<"))).containsExactly("Decided");
        assertThat(send(cluster, first, second, second.replace(">B<", ">D<")))
                .containsExactly("Decided", "Decided", "NameTaken");
    }

    @Test
    void nothingIsSavedWhileTheNameCannotBeLookedUp() {
        var cluster = SimulatedCluster.withSeed(1);
        cluster.hosts.forEach(host -> cluster.faults.stall(host, "write", Nanos.seconds(4)));

        assertThat(cluster.submit(cluster.leader(), payment("N", 100, "North"))).isInstanceOf(Outcome.Refused.class);

        cluster.healAndCheck();
        assertThat(cluster.rows()).noneMatch(row -> row.id().toString().equals("N100"));
    }

    @ParameterizedTest
    @CsvSource({
        "<SchmeNm><Cd>BBAN</Cd></SchmeNm>, <Issr>South</Issr>",
        "<SchmeNm><Cd>BBAN</Cd></SchmeNm>, <SchmeNm><Cd>BBAN</Cd></SchmeNm><Issr>South</Issr>",
        "<SchmeNm><Cd>BBAN</Cd></SchmeNm><Issr>South</Issr>, <Issr>South</Issr>"
    })
    void qualifiersCompareAsAWholeAndNoneMeansTheHolder(String first, String second) {
        assertThat(send(
                        SimulatedCluster.withSeed(1),
                        qualified("A", first),
                        qualified("B", second),
                        qualified("C", first),
                        qualified("D", "")))
                .containsExactly("Decided", "NameTaken", "Decided", "Decided");
    }

    @Test
    void aClearingSystemsMemberIsNotTheAgentToWhichAnIssuerGaveThatId() {
        var member = "<ClrSysMmbId><ClrSysId><Cd>GBDSC</Cd></ClrSysId><MmbId>123456</MmbId></ClrSysMmbId>";
        var other = "<Othr><Id>123456</Id><Issr>RBA</Issr></Othr>";

        assertThat(send(
                        SimulatedCluster.withSeed(1),
                        transaction("A", "5").replace(BIC, member),
                        transaction("B", "5").replace(BIC, other)))
                .containsExactly("Decided", "NameTaken");
    }

    @Test
    void aTransactionWhoseIdIsStoredClaimsNothing() {
        var cluster = SimulatedCluster.withSeed(1);
        send(cluster, transaction("T", "5"));

        assertThat(send(cluster, toAccount("T", "A1", "North"))).containsExactly("Conflict");
        var underAnotherMessageId = transfers(document("M2", toAccount("T", "4711", "North")));
        assertThat(cluster.submit(cluster.leader(), underAnotherMessageId.getFirst()))
                .isInstanceOf(Outcome.PossibleDuplicate.class);

        assertThat(send(cluster, toAccount("U", "A1", "South"), toAccount("V", "4711", "South")))
                .containsExactly("Decided", "Decided");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 120})
    void aTransactionThatLosesToAnEarlierOneOfItsMessageClaimsNothing(int between) {
        var cluster = SimulatedCluster.withSeed(1);
        var lines = new ArrayList<>(List.of(transaction("PLAIN", "5"), toAccount("FIRST", "A1", "North")));
        IntStream.range(0, between).forEach(i -> lines.add(toAccount("T" + i, "F" + i, "North")));
        lines.addAll(List.of(
                toAccount("PLAIN", "A2", "North"),
                toAccount("FIRST", "A3", "North"),
                fromNorth("A4", toAccount("LOSER", "A1", "South")),
                toAccount("S2", "A2", "South"),
                toAccount("S3", "A3", "South"),
                toAccount("LOSER", "A4", "South"),
                toAccount("N4", "A4", "North")));

        assertThat(send(cluster, lines.toArray(String[]::new)))
                .endsWith("Conflict", "Conflict", "NameTaken", "Decided", "Decided", "Decided", "NameTaken");
    }

    @Test
    void aTransactionBetweenTwoAccountsOfOneNameClaimsNothing() {
        var cluster = SimulatedCluster.withSeed(1);

        assertThat(send(cluster, fromNorth("A1", toAccount("T", "A1", "South"))))
                .containsExactly("NameTaken");
        assertThat(send(cluster, toAccount("U", "A1", "East"))).containsExactly("Decided");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aMessageIsAnsweredAsIfEachTransactionCameAlone(long seed) {
        var random = new Random(seed);
        var issuers = new HashMap<String, String>();
        var ids = new HashSet<String>();
        var lines = new ArrayList<String>();
        var expected = new ArrayList<String>();
        for (int i = 1; i <= 400; i++) {
            var id = "T" + random.nextInt(500);
            int number = random.nextInt(300);
            var payer = "A" + number;
            var payee = "A" + (number + 1 + random.nextInt(50));
            var issuer = random.nextBoolean() ? "North" : "South";
            lines.add(fromNorth(payer, toAccount(id, payee, issuer)).replace(">5<", ">" + i + "<"));
            if (!issuers.getOrDefault(payer, "North").equals("North")
                    || !issuers.getOrDefault(payee, issuer).equals(issuer)) {
                expected.add("NameTaken");
            } else if (ids.add(id)) {
                issuers.put(payer, "North");
                issuers.put(payee, issuer);
                expected.add("Decided");
            } else {
                expected.add("Conflict");
            }
        }

        assertThat(send(SimulatedCluster.withSeed(seed), lines.toArray(String[]::new)))
                .isEqualTo(expected);
    }

    private static String sortCode(String code) {
        return "<ClrSysMmbId><MmbId>" + code + "</MmbId></ClrSysMmbId>";
    }

    private static String qualified(String id, String qualifiers) {
        return transaction(id, "5").replace("4711</Id>", "4711</Id>" + qualifiers);
    }

    private static String fromNorth(String number, String transaction) {
        return transaction.replaceFirst(
                "<DbtrAcct>.*</DbtrAcct>",
                "<DbtrAcct><Id><Othr><Id>" + number + "</Id><Issr>North</Issr></Othr></Id></DbtrAcct>"
                        + "<DbtrAgt><FinInstnId><BICFI>BNPAFRPP</BICFI></FinInstnId></DbtrAgt>");
    }

    /** In one message. Gives the kind of each outcome. */
    private static List<String> send(SimulatedCluster cluster, String... transactions) {
        return send("hub", cluster, transfers(document("M", transactions)));
    }

    private static List<String> sendAs(String bank, SimulatedCluster cluster, String... transactions) {
        return send(bank, cluster, transfers(bank + ":", document("M", transactions)));
    }

    private static List<String> send(String sender, SimulatedCluster cluster, List<Transfer> message) {
        var answered = new HashMap<Name, Integer>();
        message.forEach(
                it -> answered.put(it.id(), cluster.clients.outcomes(it.id()).size()));
        cluster.clients.submitOnce(sender, cluster.leader(), message, 0, _ -> {});
        cluster.runUntil("it is answered", cluster.clients::areIdle);
        return message.stream()
                .map(it -> cluster.clients.outcomes(it.id()).get(answered.merge(it.id(), 1, Integer::sum) - 1))
                .map(it -> it.getClass().getSimpleName())
                .toList();
    }

    private static Transfer payment(String letter, int number, String issuer) {
        return transfers(document("M", toAccount(letter + number, "A" + number, issuer)))
                .getFirst();
    }

    private static Outcome last(SimulatedCluster cluster, Transfer transfer) {
        return cluster.clients.outcomes(transfer.id()).getLast();
    }
}
