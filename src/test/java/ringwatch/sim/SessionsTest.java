package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.ApprovalRequest;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Name;
import ringwatch.base.model.Provider;
import ringwatch.base.model.Rules;
import ringwatch.base.model.SignedChange;
import ringwatch.base.wire.Formats;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.ApprovalAnswer.Fate;

class SessionsTest {
    private static final Provider PROVIDER = new Provider(
            true, "https://login.example", "hub", null, null, "", null, "groups", List.of("a"), List.of("b"), 1, false);

    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);
    private final Staff staff = new Staff(cluster);
    private final Grant ada = staff.hire("ada", Grant.Role.ADMIN);
    private long providerPosition = set(PROVIDER);
    private long lifeMicros = 3_600_000_000L;
    private int made;

    @Test
    void aPersonKeepsHerFirstNameThroughAPowerCutAndNobodyElseGetsIt() {
        staff.hire("north", Grant.Role.BANK);
        var first = signIn("s1", "ana");
        cluster.runFor(ofSeconds(10));
        cluster.hosts.forEach(cluster.faults::kill);
        cluster.faults.healAll();

        assertThat(List.of(signIn("s1", "anna"), signIn("s2", "Ana"), signIn("s3", "admin"), signIn("s4", "north")))
                .map(Grant::name)
                .containsExactly("ana", "Ana:2", "admin:2", "north:2");
        assertThat(inForce()).contains(first);
        assertThat(staff.changes().getLast().signature().who()).isEqualTo("north:2");
        cluster.healAndCheck();
    }

    @Test
    void nobodyGetsANameThatTheClusterActsUnder() {
        assertThat(List.of(signIn("s1", "late_check"), signIn("s2", "Expiry"), signIn("s3", "restore")))
                .map(Grant::name)
                .containsExactly("late_check:2", "Expiry:2", "restore:2");
    }

    @Test
    void aSessionsRequestEndsWithItsProvider() {
        var request = new Event.ProviderChanged(PROVIDER);
        askForSecondNames();
        ask(signIn("s1", "ana"));

        approve(ada, ((Receipt.Requested) staff.save(null, request)).requests().getFirst());

        assertThat(staff.waiting()).isEmpty();
    }

    @Test
    void aSessionsRequestEndsWithARestore() {
        askForSecondNames();
        ask(signIn("s1", "ana"));
        var backup = new SimulatedBackup(cluster);
        backup.start();
        cluster.runUntil("it is taken", backup::isDone);

        assertThat(new Staff(SimulatedCluster.restoredFrom(backup, 2)).waiting())
                .isEmpty();
    }

    @Test
    void theFeedHasTheEndOfASessionThatARestoreEnds() {
        providerPosition = set(PROVIDER);
        var session = signIn("s1", "ana");
        var backup = new SimulatedBackup(cluster);
        backup.start();
        cluster.runUntil("it is taken", backup::isDone);

        assertThat(new Staff(SimulatedCluster.restoredFrom(backup, 2)).changes())
                .filteredOn(change -> change.event().equals(new Event.SignedOut(session.tokenHash())))
                .extracting(change -> change.signature().who())
                .containsExactly("restore");
    }

    @Test
    void soItHasIfTheBackupIsOfFormat4() {
        var old = SimulatedCluster.inFormat(4, 1);
        var oldStaff = new Staff(old);
        var admin = oldStaff.hire("ada", Grant.Role.ADMIN);
        var setting = (Receipt.Stored) oldStaff.save(admin, new Event.ProviderChanged(PROVIDER));
        var session = new Grant("hers", "ana", Grant.Role.ANALYST, false, Long.MAX_VALUE, true);
        var _ = (Receipt.Stored) oldStaff.save(admin, new Event.SignedIn(session, "s1", setting.firstPosition()));
        var backup = new SimulatedBackup(old);
        backup.start();
        old.runUntil("it is taken", backup::isDone);

        assertThat(new Staff(SimulatedCluster.restoredFrom(backup, 2)).changes())
                .map(SignedChange::event)
                .contains(new Event.SignedOut("hers"));
    }

    @Test
    void onePersonCannotBeBothNames() {
        var herToken = staff.hire("ana-script", Grant.Role.ANALYST);
        var hisToken = staff.hire("ben", Grant.Role.ANALYST);
        askForSecondNames();
        var request = ask(signIn("s1", "ana"));

        assertThat(Stream.of(signIn("s1", "renamed"), signIn("s2", "ana")))
                .allSatisfy(
                        same -> assertThat(staff.answer(same, request, true)).isInstanceOf(Fate.Forbidden.class));
        assertThat(approve(herToken, request)).isInstanceOf(Receipt.Objected.class);
        assertThat(approve(signIn("s1", "ana"), ask(herToken))).isInstanceOf(Receipt.Objected.class);
        assertThat(approve(hisToken, request)).isInstanceOf(Receipt.Objected.class);
        signIn("s3", "ben");
        assertThat(approve(hisToken, request)).isInstanceOf(Receipt.Stored.class);
        assertThat(staff.save(ada, new Event.ProviderChanged(PROVIDER))).isInstanceOf(Receipt.Requested.class);
    }

    @Test
    void aRequestOutlastsItsSessionUnlessThatIsRevoked() {
        askForSecondNames();
        var revoked = signIn("s1", "ana");
        ask(revoked);
        lifeMicros = 2_000_000;
        var request = ask(signIn("s2", "ben"));
        lifeMicros *= 100;

        staff.save(ada, new Event.TokenRevoked(revoked.tokenHash()));
        cluster.runFor(ofSeconds(4));

        assertThat(inForce()).containsExactly(ada);
        assertThat(staff.waiting()).containsExactly(request);
        assertThat(staff.answer(signIn("s3", "cy"), request, true)).isInstanceOf(Fate.Counted.class);
    }

    @Test
    void theFeedHasTheEndOfEachSessionThatAnotherChangeEnds() {
        Stream.generate(() -> signIn("s1", "ana", Grant.Role.ADMIN)).limit(9).forEach(_ -> {});
        signIn("s1", "ana");
        set(PROVIDER);

        assertThat(staff.changes())
                .map(change -> change.event())
                .filteredOn(Event.SignedOut.class::isInstance)
                .hasSize(10)
                .doesNotHaveDuplicates();
    }

    @Test
    void aSessionEndsWithItsRoleItsProviderAndItsNinthSuccessor() {
        var all = Stream.generate(() -> signIn("s1", "ana", Grant.Role.ADMIN))
                .limit(9)
                .toList();
        assertThat(inForce()).containsAll(all.subList(1, 9)).doesNotContain(all.getFirst());

        var demoted = signIn("s1", "ana");
        assertThat(inForce()).containsExactly(ada, demoted);

        set(PROVIDER);
        assertThat(staff.save(null, new Event.SignedIn(demoted, "s1", providerPosition)))
                .isInstanceOf(Receipt.Objected.class);
        assertThat(inForce()).containsExactly(ada);
    }

    @Test
    void aRestoreKeepsTheNamesButNoSessionAndLetsNobodySignIn() {
        providerPosition = set(PROVIDER);
        signIn("s1", "ana");
        var state = staff.read(node -> node.controls().snapshot()).ledger();

        var restored = state.restoredInto(cluster.hosts.getFirst().config, ada);

        assertThat(restored.grants()).noneMatch(Grant::isSession);
        assertThat(restored.signIns().people()).hasSize(1);
        assertThat(new Ledger(restored).provider().orElseThrow().provider().enabled())
                .isFalse();
    }

    private long set(Provider provider) {
        return ((Receipt.Stored) staff.save(ada, new Event.ProviderChanged(provider))).firstPosition();
    }

    private void askForSecondNames() {
        staff.save(ada, Staff.rule(Rules.Field.SECOND_APPROVAL_FROM, 1000));
    }

    private Grant signIn(String subject, String name) {
        return signIn(subject, name, Grant.Role.ANALYST);
    }

    private Grant signIn(String subject, String name, Grant.Role role) {
        long now = staff.changes().getLast().signature().atMicros();
        var session = new Grant("session " + made++, name, role, false, now + lifeMicros, true);
        assertThat(staff.save(null, new Event.SignedIn(session, subject, providerPosition)))
                .isInstanceOf(Receipt.Stored.class);
        return inForce().getLast();
    }

    private List<Grant> inForce() {
        return staff.read(node -> node.results().grants());
    }

    private ApprovalRequest ask(Grant by) {
        var exemption = new Event.Flagged(Name.of("A" + made++), Flag.EXEMPT_ACCOUNT, false);
        return ((Receipt.Requested) staff.save(by, exemption)).requests().getFirst();
    }

    private Receipt approve(Grant by, ApprovalRequest request) {
        return staff.save(
                by, request.answeredBy(by.name(), true, 1, Formats.NEWEST).toArray(Event[]::new));
    }
}
