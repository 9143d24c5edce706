package ringwatch.tools.generate;

import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.stream.IntStream;
import ringwatch.base.model.Name;

/** Turns numbers into IBANs and UUIDs that look random, and a UUID back into its number. */
final class Names {
    /** @param checkBase the remainder, modulo 97, that the bank code and the country add to an IBAN's test */
    record Bank(String name, String country, String code, long checkBase) {}

    private record Country(String code, int bankCodeDigits) {}

    private static final int BANK_COUNT = 40;
    private static final List<Country> COUNTRIES =
            List.of(new Country("DE", 8), new Country("ES", 10), new Country("AT", 6), new Country("FI", 4));
    static final List<Bank> BANKS =
            IntStream.range(0, BANK_COUNT).mapToObj(Names::makeBank).toList();
    private static final long ACCOUNT_NUMBERS = 10_000_000_000L;

    /** Shares no factor with ten, so multiplying by it only shuffles the ten-digit numbers. */
    private static final long SHUFFLE = 738_219_457;

    /** The country's four digits and the two check digits follow the account number in the test. */
    private static final long TAIL = 1_000_000;

    private static final int UUID_CHARS = 36;
    private static final long VARIANT = Long.MIN_VALUE;
    private static final long BELOW_VARIANT = -1L >>> 2;

    private final long accountShift;
    private final long idSalt;

    /** Ids differ between scales, since one index is then another transfer. */
    Names(long seed, double scale) {
        var dice = new Dice(seed, Dice.Stream.NAMES, Double.doubleToLongBits(scale));
        accountShift = dice.below(ACCOUNT_NUMBERS);
        idSalt = dice.bits();
    }

    static Bank bank(long account) {
        return BANKS.get(bankNumber(account));
    }

    static int bankNumber(long account) {
        return (int) Math.unsignedMultiplyHigh(Dice.mix(account + 1), BANK_COUNT);
    }

    static Name customer(long number) {
        return Name.of("C" + (1_000_000_000 + number));
    }

    Name account(long account) {
        var bank = bank(account);
        long number = (account * SHUFFLE + accountShift) % ACCOUNT_NUMBERS;
        long check = 98 - (bank.checkBase + number * TAIL) % 97;
        return Name.of(bank.country
                + (check < 10 ? "0" : "")
                + check
                + bank.code
                + Long.toString(ACCOUNT_NUMBERS + number).substring(1));
    }

    /** A version 4 UUID whose lower half hides the serial number under a hash of its upper half. */
    Name id(long serial) {
        long upper = (Dice.mix(serial + idSalt) & ~0xf000L) | 0x4000L;
        return Name.of(new UUID(upper, VARIANT | ((serial ^ Dice.mix(upper)) & BELOW_VARIANT)).toString());
    }

    OptionalLong serial(Name id) {
        var text = id.toString();
        if (text.length() != UUID_CHARS) {
            return OptionalLong.empty();
        }
        try {
            var uuid = UUID.fromString(text);
            long serial = (uuid.getLeastSignificantBits() ^ Dice.mix(uuid.getMostSignificantBits())) & BELOW_VARIANT;
            return id(serial).equals(id) ? OptionalLong.of(serial) : OptionalLong.empty();
        } catch (IllegalArgumentException notAUuid) {
            return OptionalLong.empty();
        }
    }

    private static Bank makeBank(int number) {
        var country = COUNTRIES.get(number % COUNTRIES.size());
        long code = Math.powExact(10L, country.bankCodeDigits - 1) + 211L * number;
        long letters = Character.digit(country.code.charAt(0), Character.MAX_RADIX) * 100L
                + Character.digit(country.code.charAt(1), Character.MAX_RADIX);
        long checkBase = (code % 97 * (ACCOUNT_NUMBERS * TAIL % 97) + letters * 100) % 97;
        return new Bank("BANK" + (number + 1), country.code, Long.toString(code), checkBase);
    }
}
