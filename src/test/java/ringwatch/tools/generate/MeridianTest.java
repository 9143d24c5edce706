package ringwatch.tools.generate;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;

final class MeridianTest {
    private static final int SAMPLE = 200_000;

    private final Meridian full = new Meridian(1, 1);
    private final Population population = new Population(1);

    @Test
    void fullSizeHasTheStatedCounts() {
        assertThat(full.size(Part.ACCOUNTS)).isEqualTo(200_000_000);
        assertThat(full.size(Part.HISTORY)).isEqualTo(1_500_000_000);
        assertThat(full.size(Part.FLAGS)).isEqualTo(20_000 + 9 + 3_000_000 - 100);
    }

    @Test
    void everydayHistoryHasTheStatedMix() {
        var legs = LongStream.range(0, SAMPLE)
                .mapToObj(i -> full.historyLeg(1_000_000_000 + i))
                .toList();

        assertThat(share(legs, leg -> population.isPerson(leg.payer()))).isCloseTo(0.81, within(0.005));
        assertThat(share(legs, leg -> leg.payer() < population.firstBusiness)).isCloseTo(0.03, within(0.005));
        assertThat(share(legs, leg -> leg.payee() < population.firstBusiness)).isCloseTo(0.28, within(0.005));
        assertThat(share(legs, leg -> population.isPerson(leg.payee()))).isCloseTo(0.60, within(0.005));
        assertThat(share(legs, leg -> Math.abs(leg.payer() - leg.payee()) < 8)).isCloseTo(0.81 * 0.3, within(0.005));
        assertThat(share(legs, leg -> leg.amountMinor() <= 8_000)).isCloseTo(0.47, within(0.03));
        assertThat(share(legs, leg -> leg.amountMinor() % 50 == 0)).isCloseTo(0.31, within(0.02));
        assertThat(legs).allMatch(leg -> leg.timeMicros() < Meridian.LIVE_START_MICROS);
    }

    @Test
    void hubsKeepTheirSizeDownToOneTwentieth() {
        assertThat(new Traffic(1, new Population(0.05)).hubPairs()).isEqualTo(8_300_000);
        assertThat(new Traffic(1, new Population(0.005)).hubPairs()).isEqualTo(830_000);
    }

    @Test
    void liveTrafficTouchesHubsArrivesLateAndIsResent() {
        var indexes = LongStream.range(0, SAMPLE).boxed().toList();

        assertThat(share(
                        indexes,
                        i -> Math.min(full.liveLeg(i).payer(), full.liveLeg(i).payee()) < Meridian.HUBS))
                .isCloseTo(0.2, within(0.005));
        assertThat(share(indexes, i -> full.liveLeg(i).timeMicros() <= Meridian.liveTimeMicros(i) - 1_000_000))
                .isCloseTo(0.055, within(0.005));
        assertThat(indexes.stream().map(full::live).distinct()).hasSize(SAMPLE - SAMPLE / 1_000);
    }

    @Test
    void anIdLeadsBackToItsLiveIndex() {
        assertThat(full.liveIndexOf(full.live(123_456_789_012L).id())).hasValue(123_456_789_012L);
        assertThat(full.liveIndexOf(full.history(5).id())).isEmpty();
        assertThat(full.liveIndexOf(new Meridian(2, 1).live(5).id())).isEmpty();
        assertThat(full.liveIndexOf(Name.of("T1"))).isEmpty();
    }

    @Test
    void accountsAreDistinctValidIbansAtFortyBanks() {
        var rows = new Meridian(3, 0.0001)
                .events(Part.ACCOUNTS)
                .map(Event.Account.class::cast)
                .toList();

        assertThat(rows.stream().map(Event.Account::account).distinct()).hasSize(20_000);
        assertThat(rows.stream().map(Event.Account::bank).distinct()).hasSize(40);
        assertThat(rows).allMatch(row -> passesMod97(row.account().toString()));
        assertThat(share(rows, row -> Population.HIGH_RISK_COUNTRIES.contains(row.country())))
                .isEqualTo(0.01);
    }

    @Test
    void everyIdentifierIsSharedAndMostByTwoOrThree() {
        var sharers = new Meridian(3, 0.001)
                .events(Part.IDENTIFIERS)
                .map(Event.Identifier.class::cast)
                .collect(groupingBy(Event.Identifier::identifier, mapping(Event.Identifier::customer, toSet())));
        var sizes = sharers.values().stream().map(Set::size).toList();

        assertThat(sizes.size()).isCloseTo(60_000, within(20));
        assertThat(sizes).allMatch(size -> size >= 2).anyMatch(size -> size > 300);
        assertThat(share(sizes, size -> size <= 3)).isGreaterThan(0.95);
    }

    @Test
    void noAccountIsFlaggedTwice() {
        var flags = new Meridian(3, 0.01)
                .events(Part.FLAGS)
                .map(Event.Flagged.class::cast)
                .toList();

        assertThat(flags.stream().map(Event.Flagged::subject).distinct()).hasSameSizeAs(flags);
        assertThat(flags.stream().collect(groupingBy(Event.Flagged::flag, counting())))
                .containsEntry(Flag.MULE, 200L)
                .containsEntry(Flag.EXEMPT_ACCOUNT, 30_009L - 20);
    }

    @Test
    void theSmallestScaleIsWhole() {
        var tiny = new Meridian(4, Meridian.MIN_SCALE);

        assertThat(tiny.events().filter(Event.History.class::isInstance)).hasSize(1_500);
        assertThat(LongStream.range(0, 20_000).mapToObj(tiny::live)).allMatch(transfer -> transfer.isLeg());
        assertThatThrownBy(() -> new Meridian(4, 0)).hasMessageContaining("scale");
    }

    private static <T> double share(List<T> values, Predicate<T> test) {
        return values.stream().filter(test).count() / (double) values.size();
    }

    private static boolean passesMod97(String iban) {
        var digits = (iban.substring(4) + iban.substring(0, 4))
                .chars()
                .mapToObj(c -> Integer.toString(Character.digit(c, 36)))
                .collect(Collectors.joining());
        return new BigInteger(digits).mod(BigInteger.valueOf(97)).equals(BigInteger.ONE);
    }
}
