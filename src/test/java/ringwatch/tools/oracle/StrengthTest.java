package ringwatch.tools.oracle;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.base.model.Reason.HIGH_RISK_FLOW;
import static ringwatch.base.model.Reason.MULE;
import static ringwatch.base.model.Reason.NEAR_MULE;
import static ringwatch.base.model.Reason.RING;

import java.util.Currency;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;

/** Both sides of each edge of the graded policy, under its defaults. M is a mule, and FAR is in a high-risk country. */
class StrengthTest {
    private static final long NOW = DAYS.toMicros(1000);
    private static final Rules GRADED = Rules.ofNewCluster(Currency.getInstance("EUR"));

    private final Oracle oracle = new Oracle(GRADED);
    private long position;

    @BeforeEach
    void flagAndList() {
        save(new Event.Flagged(Name.of("M"), Flag.MULE, false));
        save(new Event.HighRisk("KP", false));
        save(new Event.Account(Name.of("FAR"), null, null, "KP"));
    }

    @ParameterizedTest
    @CsvSource({"5,451,0,true", "6,451,0,false", "6,450,0,true", "6,451,-1,true"})
    void anAccountIsBusyWithOverFiveTransfersOfHalfTheSmallerLegBetweenItsLegs(
            int count, long amount, long time, boolean strong) {
        pay("A", "B", 1000, 0);
        pay("B", "C", 901, DAYS.toMicros(1));
        pad("B", count, amount, time);
        pay("C", "A", 900, DAYS.toMicros(2));
        assertThat(isStrong(RING)).isEqualTo(strong);
    }

    @ParameterizedTest
    @CsvSource({"B,0,true", "A,0,false", "B,1,false", "B C,0,false"})
    void oneBusyAccountMayPassTheMoneyOnWithinAnHour(String busy, long beyondAnHour, boolean strong) {
        long second = HOURS.toMicros(1) + beyondAnHour;
        pay("A", "B", 1000, 0);
        pay("B", "C", 1000, second);
        Stream.of(busy.split(" ")).forEach(account -> pad(account, 6, 1000, second));
        pay("C", "A", 1000, second + 1);
        assertThat(isStrong(RING)).isEqualTo(strong);
    }

    @ParameterizedTest
    @CsvSource({"REJECT,RELEASE,false", "RELEASE,REJECT,true"})
    void aTransferWhoseFirstResolutionRejectsItIsNoStrongLeg(Action.Verb first, Action.Verb second, boolean strong) {
        var leg = pay("A", "B", 1000, 0);
        pay("B", "C", 1000, 1);
        pay("C", "A", 1000, 2);
        long before = position;
        resolve(leg, first);
        resolve(leg, second);
        pay("C", "A", 1000, 3);
        assertThat(isStrong(RING)).isEqualTo(strong);
        assertThat(oracle.isStrong(before, RING)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"500,true", "499,false"})
    void belowTheFloorOnlyAMuleIsStrong(long amount, boolean strong) {
        save(new Event.RulesChanged(GRADED.with(Rules.Field.STRONG_MIN_AMOUNT, 500), Rules.Field.ALL));
        pay("A", "M", amount, 0);
        assertThat(isStrong(MULE)).isTrue();
        pay("B", "A", amount, 1);
        assertThat(isStrong(NEAR_MULE)).isEqualTo(strong);
    }

    @ParameterizedTest
    @CsvSource({"0,5,0,true", "1,5,0,false", "0,6,0,false", "0,6,1,true"})
    void aChainIsRecentAndRunsThroughAccountsThatAreQuietInThePeriod(
            long overAWeek, int others, long pastThePeriod, boolean strong) {
        pay("A", "B", 1000, -DAYS.toMicros(7) - overAWeek);
        pad("A", 9, 500, 0);
        pad("B", others, 500, DAYS.toMicros(90) + pastThePeriod);
        pay("B", "FAR", 1000, 0);
        assertThat(isStrong(HIGH_RISK_FLOW)).isEqualTo(strong);
    }

    @Test
    void aStrongChainIsTracedBackThroughOldLegsButNotThroughRejectedOnes() {
        var rejected = pay("Y", "Z", 1000, -DAYS.toMicros(30));
        var old = pay("Z", "A", 1000, -DAYS.toMicros(20));
        var recent = pay("A", "B", 1000, -1);
        resolve(rejected, Action.Verb.REJECT);
        var last = pay("B", "FAR", 1000, 0);

        var sound = chain(List.of(old, recent, last), "Z A B FAR");
        assertThat(oracle.fault(position, sound)).isEmpty();
        assertThat(oracle.fault(position, chain(List.of(recent, last), "A B FAR")))
                .hasValue("its chain goes back to " + old);
        var whole = chain(List.of(rejected, old, recent, last), "Y Z A B FAR");
        assertThat(oracle.fault(position, whole)).hasValue("what it cites is weak");
        assertThat(oracle.fault(position, whole.asWeak())).hasValue("its finding is not weak");
    }

    @ParameterizedTest
    @CsvSource({"M,6,0,true", "A,5,0,true", "A,6,0,false", "B,5,0,true", "B,6,0,false", "M,0,1,false"})
    void aPathOfRecentTransfersRunsThroughQuietAccounts(String padded, int others, long overAWeek, boolean strong) {
        pay("A", "M", 1000, -DAYS.toMicros(7) - overAWeek);
        pay("A", "B", 1000, 0);
        pad(padded, others, 1, -DAYS.toMicros(30));
        pay("P", "B", 1000, 0);
        assertThat(isStrong(NEAR_MULE)).isEqualTo(strong);
    }

    @ParameterizedTest
    @CsvSource({"M,A,100000,1,true", "M,A,99999,1,false", "A,M,100000,1,false", "M,A,100000,0,false"})
    void aMulesMoneyIsFollowedToAccountsThatWereQuietUntilThen(
            String payer, String payee, long amount, long busyAfter, boolean strong) {
        long start = -DAYS.toMicros(90);
        pay(payer, payee, amount, start);
        pad("A", 6, 50_000, start + busyAfter);
        pay("P", "A", 1000, 0);
        assertThat(isStrong(NEAR_MULE)).isEqualTo(strong);
    }

    @ParameterizedTest
    @CsvSource({"10,true", "11,false"})
    void anIdentifierIsAStrongStepIfAtMostTenCustomersHoldIt(int holders, boolean strong) {
        save(new Event.Account(Name.of("M"), Name.of("C0"), null, null));
        save(new Event.Account(Name.of("A"), Name.of("C1"), null, null));
        for (int i = 0; i < holders; i++) {
            save(new Event.Identifier(Name.of("C" + i), Name.of("phone:+4930123"), false));
        }
        pay("P", "A", 1000, 0);
        assertThat(isStrong(NEAR_MULE)).isEqualTo(strong);
    }

    private boolean isStrong(Reason reason) {
        assertThat(oracle.reasons(position)).contains(reason);
        return oracle.isStrong(position, reason);
    }

    private Evidence chain(List<Name> legs, String accounts) {
        return new Evidence(
                HIGH_RISK_FLOW,
                legs,
                Stream.of(accounts.split(" ")).map(Name::of).toList(),
                List.of(),
                position);
    }

    /** Transfers in and out by turns, with strangers, and one to the account itself, which never counts. */
    private void pad(String account, int count, long amount, long time) {
        pay(account, account, amount, time);
        for (int i = 0; i < count; i++) {
            pay(i % 2 == 0 ? account : "X" + position, i % 2 == 0 ? "X" + position : account, amount, time);
        }
    }

    private Name pay(String payer, String payee, long amount, long time) {
        var id = Name.of("T" + (position + 1));
        save(new Event.Live(new Transfer(id, Name.of(payer), Name.of(payee), amount, NOW + time, false, null)));
        return id;
    }

    private void resolve(Name id, Action.Verb verb) {
        save(new Event.Acted(new Action(Action.Target.TRANSFER, id, verb, "ada", 0, "why", 0, 0)));
    }

    private void save(Event event) {
        oracle.add(new Saved(++position, event));
    }
}
