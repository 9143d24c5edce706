package ringwatch.tools.generate;

import java.time.Duration;
import java.util.Arrays;

/** Everyday payments: who pays whom, how much and when. Nothing here is planted, yet hubs make rings by accident. */
final class Traffic {
    static final long HISTORY_MICROS = Duration.ofDays(90).toSeconds() * 1_000_000;
    static final long HISTORY_START_MICROS = Meridian.LIVE_START_MICROS - HISTORY_MICROS;

    private static final long HOUR_MICROS = 3_600_000_000L;
    private static final long[] FULL_HUB_DEGREES = {
        2_000_000, 2_000_000, 1_500_000, 1_000_000, 700_000, 500_000, 300_000, 200_000, 100_000
    };
    private static final long MAX_EMPLOYEES = 700_000;
    private static final int CONTACTS = 7;
    private static final int USUAL_AMOUNTS = 3;
    private static final double USUAL_SHARE = 0.15;
    private static final double MEDIAN_MINOR = 8_000;
    private static final double SIGMA = 1.4;
    private static final double[] ROUND_BELOW = {1.25, 1.75, 2.25, 2.75, 3.5, 4.5, 7.5, 10};
    private static final double[] ROUND_TO = {1, 1.5, 2, 2.5, 3, 4, 5, 10};

    private final long seed;
    private final Population population;
    private final long[] hubPairEnds;

    Traffic(long seed, Population population) {
        this.seed = seed;
        this.population = population;
        hubPairEnds = Arrays.stream(FULL_HUB_DEGREES)
                .map(degree -> Math.max(1, Math.round(degree * population.hubScale)))
                .toArray();
        Arrays.parallelPrefix(hubPairEnds, Long::sum);
    }

    /** A pair is one payment into a hub and one out of it. */
    long hubPairs() {
        return hubPairEnds[Population.HUBS - 1];
    }

    Leg plain(Dice dice) {
        long time = HISTORY_START_MICROS + dice.below(HISTORY_MICROS);
        long payer = payer(dice);
        long payee;
        do {
            payee = payee(dice, payer);
        } while (payee == payer);
        double median = !population.isPerson(payer) ? 30_000 : payee < population.firstBusiness ? 4_500 : MEDIAN_MINOR;
        return new Leg(payer, payee, amount(dice, payer, median, SIGMA), time);
    }

    long amountBetweenPeople(Dice dice, long payer) {
        return amount(dice, payer, MEDIAN_MINOR, SIGMA);
    }

    /** One half of a pair. Given like dice, a provider's payment out passes on its payment in, within the hour. */
    Leg throughHub(Dice dice, long pair, boolean out) {
        int hub = 0;
        while (pair >= hubPairEnds[hub]) {
            hub++;
        }
        long time = HISTORY_START_MICROS + dice.below(HISTORY_MICROS - HOUR_MICROS - 1);
        if (hub == Population.PAYROLL_HUB) {
            return out ? salary(dice, time) : payrollFunding(dice, time);
        }
        int providers = Population.HUBS - 1;
        long payer = dice.chance(0.02) ? (hub + dice.below(providers - 1)) % providers + 1 : payer(dice);
        var in = new Leg(payer, hub, amount(dice, payer, MEDIAN_MINOR, SIGMA), time);
        return out ? passedOn(dice, in) : in;
    }

    private Leg passedOn(Dice dice, Leg in) {
        double kind = dice.fraction();
        var payees = kind < 0.3 ? population.merchant : kind < 0.4 ? population.business : population.person;
        long payee = payees.draw(dice);
        double kept = dice.chance(0.5) ? 1 : 0.97 + 0.03 * dice.fraction();
        return new Leg(
                in.payee(), payee, (long) (in.amountMinor() * kept), in.timeMicros() + 1 + dice.below(HOUR_MICROS));
    }

    private Leg payrollFunding(Dice dice, long time) {
        long employer = population.business.draw(dice);
        return new Leg(employer, Population.PAYROLL_HUB, amount(dice, employer, 250_000, 0.9), time);
    }

    private Leg salary(Dice dice, long time) {
        // The pair's payment in drew its employer from the next number; skipping it keeps the two unrelated.
        dice.bits();
        long employees = Math.min(population.people, MAX_EMPLOYEES);
        long employee = population.firstPerson + dice.below(employees) * (population.people / employees);
        double salary = 220_000 * StrictMath.exp(0.5 * new Dice(seed, Dice.Stream.SALARY, employee).normal());
        return new Leg(Population.PAYROLL_HUB, employee, (long) salary, time);
    }

    private long payer(Dice dice) {
        double kind = dice.fraction();
        return (kind < 0.16 ? population.business : kind < 0.19 ? population.merchant : population.person).draw(dice);
    }

    private long payee(Dice dice, long payer) {
        double kind = dice.fraction();
        if (kind < 0.40) {
            return (kind < 0.28 ? population.merchant : population.business).draw(dice);
        }
        if (kind < 0.70 && population.isPerson(payer)) {
            return Math.clamp(payer ^ (1 + dice.below(CONTACTS)), population.firstPerson, population.accounts - 1);
        }
        return population.person.draw(dice);
    }

    private long amount(Dice dice, long payer, double medianMinor, double sigma) {
        double spread = dice.normal();
        double style = dice.fraction();
        if (style < USUAL_SHARE) {
            var usual = new Dice(seed, Dice.Stream.USUAL_AMOUNT, payer * USUAL_AMOUNTS + dice.below(USUAL_AMOUNTS));
            spread = usual.normal();
            style = USUAL_SHARE + usual.fraction() * (1 - USUAL_SHARE);
        }
        double amount = Math.clamp(medianMinor * StrictMath.exp(sigma * spread), 50, 1e8);
        return (long) (style < USUAL_SHARE + 0.25 ? rounded(amount) : amount);
    }

    private static double rounded(double amount) {
        double magnitude = 1;
        while (magnitude * 10 <= amount) {
            magnitude *= 10;
        }
        int step = 0;
        while (step < ROUND_TO.length - 1 && amount / magnitude >= ROUND_BELOW[step]) {
            step++;
        }
        return magnitude * ROUND_TO[step];
    }
}
