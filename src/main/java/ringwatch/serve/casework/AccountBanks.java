package ringwatch.serve.casework;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.cluster.reads.Reads;
import ringwatch.serve.query.AccountLookup;
import ringwatch.store.reference.AccountState;

/** Whose some accounts are, by their rows at a position. This alone gives a bank a say over an account. */
public record AccountBanks(Map<Name, AccountState> states, long readAt) {
    static void read(Keys keys, Reads reads, List<Name> accounts, long position, Consumer<AccountBanks> done) {
        var distinct = accounts.stream().distinct().toList();
        reads.<Name, AccountState>askAll(
                distinct,
                keys::shard,
                account -> new AccountLookup.StateOf(account, position),
                states -> done.accept(new AccountBanks(
                        IntStream.range(0, states.size()).boxed().collect(Collectors.toMap(distinct::get, states::get)),
                        position)));
    }

    Optional<String> bankOf(Name account) {
        return Optional.ofNullable(states.get(account)).map(AccountState::row).map(Event.Account::bank);
    }

    public boolean isAt(String bank, Name account) {
        return bankOf(account).equals(Optional.of(bank));
    }

    SortedMap<Name, AccountState> at(String bank) {
        var own = new TreeMap<>(states);
        own.keySet().removeIf(account -> !isAt(bank, account));
        return own;
    }

    /** With it, a change is saved only while those that are at a bank stay there. */
    public Precondition stillAt(String bank) {
        return new Precondition(
                readAt,
                at(bank).values().stream()
                        .<Precondition.Thing>map(
                                state -> new Precondition.Thing.Row(Objects.requireNonNull(state.row())))
                        .toList());
    }
}
