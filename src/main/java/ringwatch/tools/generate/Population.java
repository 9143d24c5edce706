package ringwatch.tools.generate;

import java.util.List;

/** Who the accounts are. Their numbers run through the hubs, the merchants, the businesses and then the people. */
final class Population {
    static final int HUBS = 9;
    static final int PAYROLL_HUB = 0;

    /** The first two hubs have 2 million edges each way at full size. */
    static final int LARGEST_HUBS = 2;

    static final List<String> HIGH_RISK_COUNTRIES = List.of("IR", "KP", "MM");

    private static final long FULL_ACCOUNTS = 200_000_000;
    private static final long MIN_ACCOUNTS = 400;
    private static final double SMALLEST_SCALE_OF_FULL_HUBS = 0.05;
    private static final int HIGH_RISK_ONE_IN = 100;
    private static final int HIGH_RISK_REMAINDER = 37;
    private static final int MISSED_OF_EACH_KIND = 50;
    private static final int MISSED_ONE_IN = 10;

    final long accounts;
    final long firstBusiness;
    final long firstPerson;
    final long people;

    /** The share of their full size that the hubs have. */
    final double hubScale;

    final Zipf merchant;
    final Zipf business;
    final Zipf person;

    Population(double scale) {
        accounts = Math.max(MIN_ACCOUNTS, Math.round(FULL_ACCOUNTS * scale));
        firstBusiness = HUBS + accounts / 200;
        firstPerson = firstBusiness + accounts / 100;
        people = accounts - firstPerson;
        hubScale = Math.min(1, scale / SMALLEST_SCALE_OF_FULL_HUBS);
        double head = accounts / 2e7;
        merchant = new Zipf(HUBS, firstBusiness - HUBS, 0.9, 2 * head);
        business = new Zipf(firstBusiness, firstPerson - firstBusiness, 0.75, 3 * head);
        person = new Zipf(firstPerson, people, 0.5, 100 * head);
    }

    boolean isPerson(long account) {
        return account >= firstPerson;
    }

    /** Any person, the quiet ones as likely as the busy ones. */
    long anyPerson(Dice dice) {
        return firstPerson + dice.below(people);
    }

    boolean isHighRisk(long account) {
        return account < accounts && account % HIGH_RISK_ONE_IN == HIGH_RISK_REMAINDER;
    }

    long highRiskPerson(Dice dice) {
        long firstGroup = Math.ceilDiv(firstPerson, HIGH_RISK_ONE_IN);
        return (firstGroup + dice.below(accounts / HIGH_RISK_ONE_IN - firstGroup)) * HIGH_RISK_ONE_IN
                + HIGH_RISK_REMAINDER;
    }

    long exemptCount() {
        return firstPerson - 2 * missedOfEachKind();
    }

    /** The hubs, merchants and businesses, without every tenth of the busiest merchants and businesses. */
    long exempt(long index) {
        long exemptBeforeBusinesses = firstBusiness - missedOfEachKind();
        if (index < HUBS) {
            return index;
        }
        return index < exemptBeforeBusinesses
                ? HUBS + rankSkippingMissed(index - HUBS)
                : firstBusiness + rankSkippingMissed(index - exemptBeforeBusinesses);
    }

    /** The missed ones have the ranks 9, 19, 29 and so on. */
    private long rankSkippingMissed(long index) {
        return index + Math.min(index / (MISSED_ONE_IN - 1), missedOfEachKind());
    }

    private long missedOfEachKind() {
        return Math.min((long) Math.ceil(MISSED_OF_EACH_KIND * hubScale), (firstBusiness - HUBS) / MISSED_ONE_IN);
    }
}
