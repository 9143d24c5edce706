package ringwatch.tools.generate;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Writes the payments of one story, on a clock of its own. Amounts are in minor units. */
final class Episode {
    static final long HOUR = TimeUnit.HOURS.toMicros(1);
    static final long DAY = TimeUnit.DAYS.toMicros(1);

    private static final long MINUTE = TimeUnit.MINUTES.toMicros(1);

    /** An account that nothing else touches. */
    final long newAccount;

    private final Population population;
    private final Dice dice;
    private final List<Leg> legs = new ArrayList<>();
    private long now;

    Episode(Population population, Dice dice, long newAccount) {
        this.population = population;
        this.dice = dice;
        this.newAccount = newAccount;
    }

    /** Of no high-risk country. */
    long person() {
        long person = population.anyPerson(dice);
        return population.isHighRisk(person) ? person() : person;
    }

    long personAbroad() {
        return population.highRiskPerson(dice);
    }

    long merchant() {
        long merchant = population.merchant.draw(dice);
        return population.isHighRisk(merchant) ? merchant() : merchant;
    }

    int between(int least, int most) {
        return least + dice.below(most - least + 1);
    }

    /** Log-normal, with a median in whole units. */
    long around(int median, double sigma) {
        return Math.max(100, (long) (100 * median * StrictMath.exp(sigma * dice.normal())));
    }

    long percent(long amount, int least, int most) {
        return Math.ceilDiv(amount * between(100 * least, 100 * most), 10_000);
    }

    void skip(long micros) {
        now += micros;
    }

    /** After a wait of up to so long. */
    void pay(long payer, long payee, long amount, long longestWait) {
        now += MINUTE + dice.below(longestWait - MINUTE);
        legs.add(new Leg(payer, payee, amount, now));
    }

    /** At any moment of the time that comes next. The clock stays. */
    void payWithin(long payer, long payee, long amount, long micros) {
        legs.add(new Leg(payer, payee, amount, now + dice.below(micros)));
    }

    void payInParts(long payer, LongSupplier payees, long amount, int parts) {
        for (long left = amount, count = parts; count > 0; left -= left / count--) {
            pay(payer, payees.getAsLong(), left / count, 4 * HOUR);
        }
    }

    /** In the order of time. */
    List<Leg> endingAt(long lastMicros) {
        legs.sort(Comparator.comparingLong(Leg::timeMicros));
        long shift = lastMicros - legs.getLast().timeMicros();
        return legs.stream().map(leg -> leg.at(leg.timeMicros() + shift)).toList();
    }
}
