package ringwatch.serve.iso;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import ringwatch.base.input.Accounts;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.NumberingParser;
import ringwatch.base.model.Name;
import ringwatch.base.model.Numbering;
import ringwatch.base.model.Numbering.Kind;

/**
 * Where one side's account is named.
 *
 * @param agents the agent's ids, in the order of preference
 * @param branches what may name the agent's branch beside those, likewise
 */
record Party(String field, String tag, Part iban, Id number, List<Id> agents, List<Part> branches) {
    /** A number, and the elements that say who gave it out. */
    record Id(Part value, List<Issuer> issuers) {
        Id(Part value, Issuer... issuers) {
            this(value, List.of(issuers));
        }
    }

    record Issuer(Kind kind, Part part) {}

    static final Party PAYER = new Party(
            "payer",
            "Dbtr",
            Part.PAYER_IBAN,
            new Id(
                    Part.PAYER_OTHER,
                    new Issuer(Kind.ISSUER, Part.PAYER_ISSUER),
                    new Issuer(Kind.SCHEME, Part.PAYER_SCHEME)),
            List.of(
                    new Id(Part.PAYER_BIC),
                    new Id(
                            Part.PAYER_MEMBER,
                            new Issuer(Kind.CLEARING_SYSTEM, Part.PAYER_CLEARING_SYSTEM),
                            new Issuer(Kind.CLEARING_SYSTEM, Part.PAYER_PRIVATE_SYSTEM)),
                    new Id(
                            Part.PAYER_AGENT_OTHER,
                            new Issuer(Kind.AGENT_ISSUER, Part.PAYER_AGENT_ISSUER),
                            new Issuer(Kind.CLEARING_SYSTEM, Part.PAYER_AGENT_SCHEME))),
            List.of(Part.PAYER_BRANCH, Part.PAYER_BRANCH_LEI, Part.PAYER_BRANCH_NAME));
    static final Party PAYEE = new Party(
            "payee",
            "Cdtr",
            Part.PAYEE_IBAN,
            new Id(
                    Part.PAYEE_OTHER,
                    new Issuer(Kind.ISSUER, Part.PAYEE_ISSUER),
                    new Issuer(Kind.SCHEME, Part.PAYEE_SCHEME)),
            List.of(
                    new Id(Part.PAYEE_BIC),
                    new Id(
                            Part.PAYEE_MEMBER,
                            new Issuer(Kind.CLEARING_SYSTEM, Part.PAYEE_CLEARING_SYSTEM),
                            new Issuer(Kind.CLEARING_SYSTEM, Part.PAYEE_PRIVATE_SYSTEM)),
                    new Id(
                            Part.PAYEE_AGENT_OTHER,
                            new Issuer(Kind.AGENT_ISSUER, Part.PAYEE_AGENT_ISSUER),
                            new Issuer(Kind.CLEARING_SYSTEM, Part.PAYEE_AGENT_SCHEME))),
            List.of(Part.PAYEE_BRANCH, Part.PAYEE_BRANCH_LEI, Part.PAYEE_BRANCH_NAME));

    /** A number that is no IBAN means something only at its own bank. */
    String account(Parts parts) {
        return international(parts).orElseGet(() -> parts.get(agent(parts).value) + ":" + parts.get(number.value));
    }

    /** What tells it from another account with its name. An IBAN needs nothing. */
    Stream<Numbering> numberings(Name account, Parts parts) {
        return international(parts).isPresent()
                ? Stream.of()
                : Stream.of(qualifiers(parts), branch(parts))
                        .filter(qualifiers -> !qualifiers.isEmpty())
                        .map(qualifiers -> new Numbering(account, qualifiers));
    }

    /** Each id of the agent that the name leaves out may be a branch's, as a sort code beside a BIC is. Only its value counts, in whichever element. */
    private List<Numbering.Qualifier> branch(Parts parts) {
        var ids = Stream.concat(
                        agents.stream().flatMap(id -> Stream.ofNullable(parts.get(id.value))),
                        branches.stream()
                                .map(parts::get)
                                .filter(Objects::nonNull)
                                .limit(1))
                .map(text -> NumberingParser.qualifier(tag + "Agt", Kind.BRANCH, text)
                        .value())
                .distinct()
                .skip(1)
                .toList();
        return ids.isEmpty() ? List.of() : List.of(new Numbering.Qualifier(Kind.BRANCH, String.join("/", ids)));
    }

    /** Those of the ids that its name is made of. */
    private List<Numbering.Qualifier> qualifiers(Parts parts) {
        var qualifiers = new ArrayList<Numbering.Qualifier>();
        for (var id : List.of(number, agent(parts))) {
            for (var issuer : id.issuers) {
                var text = parts.get(issuer.part);
                if (text != null) {
                    qualifiers.add(NumberingParser.qualifier(issuer.part.paths().getFirst(), issuer.kind, text));
                }
            }
        }
        return qualifiers;
    }

    private Optional<String> international(Parts parts) {
        var given = parts.get(iban);
        if (given != null) {
            return Optional.of(given);
        }
        var local = parts.get(number.value);
        if (local == null) {
            throw BadInput.missing(field, tag + "Acct with an IBAN or an Othr/Id");
        }
        return Optional.of(local).filter(Accounts::isIban);
    }

    private Id agent(Parts parts) {
        return agents.stream()
                .filter(id -> parts.get(id.value) != null)
                .findFirst()
                .orElseThrow(() -> BadInput.missing(
                        field, tag + "Agt with a BIC, a member id or an Othr/Id, as the account has no IBAN"));
    }
}
