package ringwatch.serve.api;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Names;
import ringwatch.base.input.NumberingParser;
import ringwatch.base.model.Iban;
import ringwatch.base.model.Name;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Transfer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The rule {@code account_patterns}: what each bank's account numbers look like. It alone can tell a mask such as {@code X4417} from a number.
 *
 * @param byBank the empty bank is that of the accounts whose names have none
 * @param position where the rule came into force, or 0
 */
record AccountPatterns(Map<String, List<String>> byBank, long position) {
    static final AccountPatterns NONE = new AccountPatterns(Map.of(), 0);

    private static final String LABEL = "account_patterns";
    private static final Pattern ONE = Pattern.compile("[!-~&&[^a-z:]]{1,64}");
    private static final int MAX_OF_A_BANK = 64;

    /** Spares each request the parsing. Any thread may call. */
    static final class Latest {
        private volatile AccountPatterns last = NONE;

        AccountPatterns in(Rules rules) {
            var rule = rules.text(LABEL).orElse(null);
            var known = last;
            if (rule != null && rule.position() != known.position) {
                known = new AccountPatterns(parse(rule.json()), rule.position());
                last = known;
            }
            return rule == null ? NONE : known;
        }
    }

    static String checked(String json) {
        var _ = parse(json);
        return JsonMapper.shared().readTree(json).toString();
    }

    /** Throws {@link BadInput} unless each account is an IBAN, or fits a pattern of its bank if that has any. */
    void require(Transfer transfer) {
        if (!byBank.isEmpty()) {
            require("payer", transfer.payer());
            require("payee", transfer.payee());
        }
    }

    private void require(String field, Name account) {
        var name = account.toString();
        var number = name.substring(name.lastIndexOf(':') + 1);
        var patterns = byBank.get(NumberingParser.bankOf(name));
        if (patterns != null && !Iban.isValid(name) && patterns.stream().noneMatch(it -> fits(number, it))) {
            throw new BadInput(field, name, "an IBAN, or a whole number that fits the rule " + LABEL + ": " + patterns);
        }
    }

    private static boolean fits(String number, String pattern) {
        boolean fits = number.length() == pattern.length();
        for (int i = 0; fits && i < number.length(); i++) {
            char c = number.charAt(i);
            fits = switch (pattern.charAt(i)) {
                case '#' -> Character.isDigit(c);
                case '@' -> Character.isLetter(c);
                case '?' -> true;
                default -> c == pattern.charAt(i);
            };
        }
        return fits;
    }

    private static Map<String, List<String>> parse(String json) {
        var banks = JsonMapper.shared().readTree(json);
        if (!banks.isObject()) {
            throw refusal(json);
        }
        var byBank = new HashMap<String, List<String>>();
        for (var bank : banks.properties()) {
            var patterns = bank.getValue();
            var id = bank.getKey().isEmpty()
                    ? ""
                    : NumberingParser.bankOf(Names.anyAccount(LABEL, bank.getKey() + ":1"));
            if (!patterns.isArray()
                    || patterns.size() > MAX_OF_A_BANK
                    || !patterns.valueStream()
                            .allMatch(it ->
                                    it.isString() && ONE.matcher(it.asString()).matches())
                    || byBank.put(
                                    id,
                                    patterns.valueStream()
                                            .map(JsonNode::asString)
                                            .toList())
                            != null) {
                throw refusal(bank.getKey() + ": " + patterns);
            }
        }
        return Map.copyOf(byBank);
    }

    private static BadInput refusal(String given) {
        return new BadInput(
                LABEL,
                given,
                "each bank's id once, with up to " + MAX_OF_A_BANK
                        + " patterns in capitals: # for a digit, @ for a letter, ? for any character");
    }
}
