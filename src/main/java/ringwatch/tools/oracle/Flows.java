package ringwatch.tools.oracle;

import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import ringwatch.base.model.Iban;
import ringwatch.base.model.Rules;

/** The chains that end in one transfer. */
record Flows(Leg last, Rules rules) {
    private static final Pattern IBAN = Pattern.compile("[A-Z]{2}[0-9]{2}[A-Z0-9]{1,30}");

    /** Whether one passes a test. A chain that fails it is not traced further back. */
    boolean exist(Predicate<List<Leg>> test) {
        return isChain(List.of(last)) && reachesMinimum(List.of(last), test);
    }

    boolean isChain(List<Leg> legs) {
        return !legs.isEmpty()
                && legs.size() <= Rules.MAX_LEGS
                && legs.getLast().equals(last)
                && Leg.runOn(legs, rules.flowWindowMicros())
                && legs.stream().noneMatch(leg -> leg.payer.equals(last.payee));
    }

    /** Every chain that has one more leg in front of these. */
    Stream<List<Leg>> extensions(List<Leg> chain) {
        var first = chain.getFirst();
        return first.payer.received.between(first.amount, first.amount * 5 / 4).stream()
                .filter(leg -> last.sees(leg) && first.follows(leg))
                .map(leg -> Stream.concat(Stream.of(leg), chain.stream()).toList())
                .filter(this::isChain);
    }

    private boolean reachesMinimum(List<Leg> chain, Predicate<List<Leg>> test) {
        return test.test(chain)
                && (chain.size() >= rules.flowMinLegs()
                        || extensions(chain).anyMatch(longer -> reachesMinimum(longer, test)));
    }

    /** The country of an account id that is an IBAN and passes the mod-97 test of ISO 13616. */
    static Optional<String> ibanCountry(String account) {
        if (!IBAN.matcher(account).matches() || !Iban.hasItsCountrysLength(account)) {
            return Optional.empty();
        }
        var digits = (account.substring(4) + account.substring(0, 4))
                .chars()
                .mapToObj(c -> String.valueOf(Character.digit(c, 36)))
                .collect(Collectors.joining());
        boolean passes = new BigInteger(digits).mod(BigInteger.valueOf(97)).equals(BigInteger.ONE);
        return passes ? Optional.of(account.substring(0, 2)) : Optional.empty();
    }
}
