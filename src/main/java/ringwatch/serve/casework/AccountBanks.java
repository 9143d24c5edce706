package ringwatch.serve.casework;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.cluster.reads.Reads;
import ringwatch.serve.query.AccountLookup;
import ringwatch.store.reference.AccountState;

/** Whose some accounts are, by their rows at a position. This alone gives a bank a say over an account. */
public record AccountBanks(Map<Name, Event.Account> rows, long readAt) {
    static void read(Keys keys, Reads reads, List<Name> accounts, long position, Consumer<AccountBanks> done) {
        reads.<Name, AccountState>askAll(
                accounts.stream().distinct().toList(),
                keys::shard,
                account -> new AccountLookup.StateOf(account, position),
                states -> done.accept(new AccountBanks(
                        states.stream()
                                .flatMap(state -> state.rows().stream().limit(1))
                                .collect(Collectors.toMap(Event.Account::account, row -> row)),
                        position)));
    }

    Optional<String> bankOf(Name account) {
        return Optional.ofNullable(rows.get(account)).map(Event.Account::bank);
    }

    public boolean isAt(String bank, Name account) {
        return bankOf(account).equals(Optional.of(bank));
    }

    /** With it, a change is saved only while those that are at a bank stay there. */
    public Precondition stillAt(String bank) {
        return new Precondition(
                readAt,
                rows.values().stream()
                        .filter(row -> bank.equals(row.bank()))
                        .sorted(Comparator.comparing(Event.Account::account))
                        .<Precondition.Thing>map(Precondition.Thing.Row::new)
                        .toList());
    }
}
