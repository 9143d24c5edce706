package ringwatch.serve.iso;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.input.Accounts;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Names;
import ringwatch.base.model.Name;

/**
 * An account of the original payment, as a follow-up gives it.
 *
 * @param agents the ids of its bank, of which there may be none
 */
record StatedAccount(String number, List<String> agents) {
    private static final String REFERENCE = "OrgnlTxRef/";
    private static final int BANK_CHARS_OF_BIC = 8;

    static Stream<String> paths(Party party) {
        return Stream.concat(numberPaths(party), agentPaths(party));
    }

    static Optional<StatedAccount> of(Party party, Elements transaction) {
        var agents = agentPaths(party)
                .flatMap(path -> transaction.id(path).flatMap(StatedAccount::spelt).stream())
                .toList();
        return numberPaths(party)
                .flatMap(path -> transaction.id(path).flatMap(StatedAccount::spelt).stream())
                .findFirst()
                .map(number -> new StatedAccount(number, agents));
    }

    /** An IBAN and a local number may be one account, and nothing shows whether they are. */
    boolean hasFormOf(Name saved) {
        return Accounts.isIban(number) == Accounts.isIban(saved.toString());
    }

    boolean is(Name saved) {
        var name = saved.toString();
        return name.equals(number)
                || IntStream.range(0, name.length())
                        .filter(place -> name.charAt(place) == ':')
                        .mapToObj(colon -> name.substring(0, colon))
                        .anyMatch(bank ->
                                mayBeAt(bank) && spelt(bank + ":" + number).equals(Optional.of(name)));
    }

    /** A BIC compares only with a BIC, and without its branch. */
    private boolean mayBeAt(String bank) {
        var alike = agents.stream().filter(agent -> isBic(agent) == isBic(bank)).toList();
        return alike.isEmpty()
                || alike.contains(bank)
                || (isBic(bank) && alike.stream().anyMatch(bic -> bic.regionMatches(0, bank, 0, BANK_CHARS_OF_BIC)));
    }

    private static boolean isBic(String agent) {
        return !Accounts.countryOfBic(agent).isEmpty();
    }

    /** Nothing if no account could be saved under it. */
    private static Optional<String> spelt(String text) {
        try {
            return Optional.of(Names.anyAccount("account", text));
        } catch (BadInput _) {
            return Optional.empty();
        }
    }

    private static Stream<String> numberPaths(Party party) {
        return below(Stream.of(party.iban(), party.number().value()));
    }

    private static Stream<String> agentPaths(Party party) {
        return below(party.agents().stream().map(Party.Id::value));
    }

    private static Stream<String> below(Stream<Part> parts) {
        return parts.flatMap(part -> part.paths().stream()).map(REFERENCE::concat);
    }
}
