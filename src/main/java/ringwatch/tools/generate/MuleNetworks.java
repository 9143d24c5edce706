package ringwatch.tools.generate;

/**
 * Networks of four flagged mules and four unflagged associates, spread evenly over the people. Money runs from mule to
 * mule, and the mules share a device. Each associate is near them in another way.
 */
final class MuleNetworks {
    static final int MULES = 4;
    static final int MEMBERS = 8;
    static final int TRANSFERS = 5;
    static final int DEVICE_SHARERS = MULES + 1;

    /** The members after the mules, in order. */
    enum Associate {
        SHARES_A_DEVICE,
        PAID_BY_A_MULE,
        TWO_TRANSFERS_AWAY,
        SAME_CUSTOMER
    }

    private static final int ACCOUNTS_PER_MULE = 10_000;
    private static final int SECOND_ACCOUNT_ONE_IN = 10;

    final long count;

    private final long seed;
    private final Population population;
    private final long spacing;

    MuleNetworks(long seed, Population population) {
        this.seed = seed;
        this.population = population;
        count = Math.max(1, population.accounts / ACCOUNTS_PER_MULE / MULES);
        spacing = population.people / (count * MEMBERS);
    }

    long member(long network, int place) {
        return population.firstPerson + spacing / 2 + (place * count + network) * spacing;
    }

    long mule(long index) {
        return member(index / MULES, (int) (index % MULES));
    }

    /** A customer is numbered after their first account. One person's account in ten is the second of its customer. */
    long customerOf(long account) {
        long fromFirstSibling = account - member(0, MULES + Associate.SAME_CUSTOMER.ordinal());
        if (fromFirstSibling >= 0 && fromFirstSibling % spacing == 0 && fromFirstSibling / spacing < count) {
            return customerOf(member(fromFirstSibling / spacing, 0));
        }
        return account > population.firstPerson && account % SECOND_ACCOUNT_ONE_IN == 0 ? account - 1 : account;
    }

    /** The history that joins a network: from mule to mule, then on through two associates. */
    Leg transfer(long index) {
        long network = index / TRANSFERS;
        int step = (int) (index % TRANSFERS);
        var dice = new Dice(seed, Dice.Stream.MULE_HISTORY, network);
        long amount = 200_000 + dice.below(800_000L);
        long start = Traffic.HISTORY_START_MICROS + dice.below(Traffic.HISTORY_MICROS / 2);
        long gap = 1 + dice.below(Traffic.HISTORY_MICROS / 100);
        return new Leg(
                member(network, placeOnRoute(step)),
                member(network, placeOnRoute(step + 1)),
                amount - amount * step / 20,
                start + gap * step);
    }

    /** The money passes by the associate who only shares the device. */
    private static int placeOnRoute(int step) {
        return step < MULES ? step : step + 1;
    }
}
