package ringwatch.base.input;

import java.math.BigDecimal;
import java.util.Currency;
import java.util.regex.Pattern;

/** Amounts as text and as minor units, exactly. */
public final class Amounts {
    static final String AN_AMOUNT = "a positive decimal below 10^15, such as 120.50";

    private static final long WHOLE_LIMIT = 1_000_000_000_000_000L;
    private static final Pattern EXPONENT = Pattern.compile("[\\d.,]+[eE][+-]?\\d+");

    private Amounts() {}

    /** With all of the currency's decimals: {@code 10.00} in euros, {@code 10} in yen. */
    public static String format(long amountMinor, Currency currency) {
        return BigDecimal.valueOf(amountMinor, currency.getDefaultFractionDigits())
                .toPlainString();
    }

    public static long parse(String text, Currency currency) {
        return parse("amount", text, currency);
    }

    /** Takes no exponent: in a file, one is the mark of a spreadsheet that has rounded the amount. */
    static long parse(String field, String text, Currency currency) {
        var number = text.strip();
        int point = number.indexOf('.');
        int wholeEnd = point < 0 ? number.length() : point;
        long minor = 0;
        for (int i = number.startsWith("+") ? 1 : 0; i < wholeEnd; i++) {
            minor = minor * 10 + digit(field, number, i);
            if (minor >= WHOLE_LIMIT) {
                throw new BadInput(field, text, AN_AMOUNT);
            }
        }
        int decimals = currency.getDefaultFractionDigits();
        for (int i = wholeEnd + 1; i <= wholeEnd + decimals; i++) {
            minor = minor * 10 + (i < number.length() ? digit(field, number, i) : 0);
        }
        boolean surplus = false;
        for (int i = wholeEnd + decimals + 1; i < number.length(); i++) {
            surplus |= digit(field, number, i) != 0;
        }
        if (surplus) {
            throw new BadInput(field, text, "at most " + decimals + " decimals in " + currency);
        }
        if (minor == 0) {
            throw new BadInput(field, text, AN_AMOUNT);
        }
        return minor;
    }

    private static int digit(String field, String number, int index) {
        int digit = number.charAt(index) - '0';
        if (digit < 0 || digit > 9) {
            boolean exponent = EXPONENT.matcher(number).matches();
            throw new BadInput(field, number, exponent ? "all of its digits, with no exponent" : AN_AMOUNT);
        }
        return digit;
    }
}
