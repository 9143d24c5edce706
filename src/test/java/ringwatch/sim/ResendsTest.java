package ringwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.input.EventParser;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Event;
import ringwatch.base.model.Fingerprint;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reading;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.EarlierReadings;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.serve.iso.Messages;
import ringwatch.store.Aliases;

/** A payment that comes again in another form, and another that only looks like it. */
class ResendsTest {
    private static final String UETR = "8a562c67-ca16-48ba-b074-65581be6f011";
    private static final String MESSAGE = Messages.document(
            "M", Messages.transaction("", "5").replace("</PmtId>", "<UETR>" + UETR + "</UETR></PmtId>"));

    private SimulatedCluster cluster = SimulatedCluster.withSeed(1);
    private final Transfer payment = Messages.transfers(MESSAGE).getFirst();
    private final Transfer asJson = payment.with(Fingerprint.NONE, Reading.PLAIN);
    private final Transfer inCapitals = asJson.under(Name.of(UETR.toUpperCase(Locale.ROOT)));

    @Test
    void aUetrThatCameWithNoKeyGivesItsRowOnlyToAPaymentOfTheSameTime() {
        var later = Messages.transfers(MESSAGE.replace("01-05T", "01-07T")).getFirst();
        var row = cluster.decide(cluster.leader(), asJson);

        assertThat(cluster.submit(cluster.leader(), later)).isInstanceOf(Outcome.PossibleDuplicate.class);
        assertThat(sendAtOnce(cluster.leader(), payment)).containsExactly(new Outcome.Decided(row, true));
    }

    @Test
    void aTxIdAloneGetsItsRowOnlyUnderItsFirstMsgId() {
        var transaction = Messages.transaction("T1", "5");
        var first = Messages.transfers(Messages.document("M1", transaction)).getFirst();
        var again = Messages.transfers(Messages.document("M2", transaction)).getFirst();
        var row = cluster.decide(cluster.leader(), first);

        assertThat(sendAtOnce(cluster.leader(), again)).containsExactly(new Outcome.PossibleDuplicate());
        assertThat(sendAtOnce(cluster.leader(), first)).containsExactly(new Outcome.Decided(row, true));
    }

    @Test
    void aPresumedResendGetsNoApprovalOnceItsPayeeIsNearAMule() {
        var mule = Name.of("MULE");
        var customer = Name.of("C1");
        cluster.decide(cluster.leader(), asJson);
        var staff = new Staff(cluster);
        staff.save(null, new Event.Account(mule, customer, null, null));
        staff.save(null, new Event.Account(payment.payee(), customer, null, null));
        staff.save(null, new Event.Flagged(mule, Flag.MULE, false));

        assertThat(sendAtOnce(cluster.followers().getFirst(), payment))
                .containsExactly(new Outcome.PossibleDuplicate());
    }

    @Test
    void aPresumedResendGetsNoApprovalOnceItsPayeesRowNamesAHighRiskCountry() {
        cluster.decide(cluster.leader(), asJson);
        new Staff(cluster)
                .save(null, new Event.Account(payment.payee(), null, null, "MM"), new Event.HighRisk("MM", false));

        assertThat(sendAtOnce(cluster.followers().getFirst(), payment))
                .containsExactly(new Outcome.PossibleDuplicate());
    }

    @Test
    void whatIsRefusedTodayIsNoResendOfWhatThisReleaseSaved() {
        cluster.decide(cluster.leader(), asJson);

        assertThat(asRefusedToday(cluster, asJson)).isEqualTo(new Outcome.Conflict(false));
    }

    @Test
    void itIsOneOfWhatFormat4SavedAndItsPayeeGetsTheWholeCheck() {
        var old = SimulatedCluster.inFormat(4, 1);
        var row = old.decide(old.leader(), asJson);
        assertThat(asRefusedToday(old, payment)).isEqualTo(new Outcome.Decided(row, true));

        new Staff(old)
                .save(null, new Event.Account(payment.payee(), null, null, "MM"), new Event.HighRisk("MM", false));

        assertThat(asRefusedToday(old, payment)).isEqualTo(new Outcome.PossibleDuplicate());
    }

    @Test
    void thatCheckAlsoFindsAPayeeWhoIsNowAMule() {
        var old = SimulatedCluster.inFormat(4, 1);
        var row = old.decide(old.leader(), asJson);
        assertThat(asRefusedToday(old, payment)).isEqualTo(new Outcome.Decided(row, true));

        new Staff(old).save(null, new Event.Flagged(payment.payee(), Flag.MULE, false));

        assertThat(asRefusedToday(old, payment)).isEqualTo(new Outcome.PossibleDuplicate());
    }

    @Test
    void aMarkForNoneIsNoKey() {
        var row = cluster.decide(cluster.leader(), withKey("N/A"));

        assertThat(cluster.submit(cluster.leader(), withKey("NULL"))).isEqualTo(new Outcome.Decided(row, true));
    }

    @Test
    void aNodeThatIsBehindFindsAnAcknowledgedUetrInAnotherLetterCase() {
        var behind = cluster.followers().getFirst();
        cluster.faults.lagInLog(behind, Nanos.millis(300));
        var row = cluster.decide(cluster.leader(), inCapitals);

        assertThat(sendAtOnce(behind, payment)).containsExactly(new Outcome.Decided(row, true));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoSpellingsThatComeAtOnceAreOnePayment(boolean jsonIsFirst) {
        var json = inCapitals.with(Fingerprint.NONE, payment.asRead());

        var outcomes =
                jsonIsFirst ? sendAtOnce(cluster.leader(), json, payment) : sendAtOnce(cluster.leader(), payment, json);

        var row = ((Outcome.Decided) outcomes.getFirst()).row();
        assertThat(outcomes).containsExactly(new Outcome.Decided(row, false), new Outcome.Decided(row, true));
    }

    @Test
    void aCopyThatIsHeldBackUntilTheLogHasForgottenTheOtherSpellingIsNotSaved() {
        var far = cluster.followers().getFirst();
        var copies = new ArrayList<Transfer>();
        for (int i = 100; i < 180; i++) {
            var uetr = UETR.replace("011", "" + i);
            var message = Messages.transfers(MESSAGE.replace(UETR, uetr)).getFirst();
            copies.add(message.under(Name.of(uetr.toUpperCase(Locale.ROOT))).with(Fingerprint.NONE, message.asRead()));
            send(far, message, _ -> {});
            cluster.runFor(Duration.ofNanos(250_000));
        }

        cluster.faults.slowNetwork(far, Nanos.seconds(13));
        cluster.runFor(Duration.ofSeconds(1));
        sendAtOnce(cluster.leader(), copies.toArray(Transfer[]::new));
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(cluster.rows())
                .map(row -> row.id().toString().toLowerCase(Locale.ROOT))
                .doesNotHaveDuplicates()
                .hasSameSizeAs(copies);
    }

    @Test
    void aMarkThatARestoreLeftOnALaterPaymentPutsNoTxIdInDoubt() {
        var doubt = Aliases.ofUnknownTxId("");
        var saved = new Saved(cluster.decide(cluster.leader(), asJson).position(), new Event.Live(asJson));
        cluster.hosts.forEach(host -> host.drive.facts.write(
                List.of(Aliases.factOf(new Keys(host.config.keySeed(), host.config.shards()), saved, doubt))));

        List<Name> inUse =
                new Staff(cluster).read(node -> node.casework().lookups().aliasesInUse(List.of(doubt)));

        assertThat(inUse).isEmpty();
    }

    /** The cluster's own clients resend only under the very same id and key, and their checker takes no other resend. */
    private List<Outcome> sendAtOnce(Host host, Transfer... transfers) {
        var outcomes = new ArrayList<Outcome>();
        for (var transfer : transfers) {
            send(host, transfer, outcomes::addAll);
        }
        cluster.runUntil("all are answered", () -> outcomes.size() == transfers.length);
        return outcomes;
    }

    private void send(Host host, Transfer transfer, Consumer<List<Outcome>> then) {
        host.observer.accept(new Seen.Sent(List.of(new Event.Live(transfer)), null));
        host.call(
                node -> {
                    host.observer.accept(new Seen.Taken(List.of(transfer), cluster.scheduler.now()));
                    return node.intake()
                            .submit("bank1", List.of(transfer), host.machine().monotonicNanos());
                },
                answer -> then.accept(answer.orElseThrow()));
    }

    private static Outcome asRefusedToday(SimulatedCluster cluster, Transfer again) {
        var staff = new Staff(cluster);
        var readings = new EarlierReadings(List.of(again), List.of(again), 0, List.of());
        StoredTransfer first = staff.read(node -> node.results().transfer(again.id()));
        return staff.await(
                then -> staff.keepTrying((_, node) -> node.intake().answerResend(readings, first), _ -> true, then));
    }

    private static Transfer withKey(String key) {
        var row = Map.of("id", "T", "payer", "A", "payee", "B", "amount", "5", "resend_key", key);
        return new EventParser(Currency.getInstance("EUR"), ZoneOffset.UTC).transfer(row::get);
    }
}
