package ringwatch.serve.api;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletionStage;
import java.util.stream.Collectors;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.serve.Service;
import ringwatch.serve.casework.BankFlags;
import ringwatch.serve.casework.Sought;
import ringwatch.serve.casework.TransferFile;

/**
 * A bank's say over the accounts whose rows name it. What is missing gets the same answer as what is another's, so no refusal
 * tells the two apart.
 */
record OwnAccounts(Service service, Call call) {
    /** What keeps a payment to one of them so. It throws for any other. */
    CompletionStage<Precondition> received(Sought sought) {
        var none = new Problem(404, "id: that bank has no such payment to an account of yours");
        return call.read(service.casework().filesWithAliases(sought.ids()), files -> {
                    var known =
                            files.items().stream().map(TransferFile::transfer).toList();
                    return files.items().stream()
                            .filter(file -> sought.among(known, files.aliases())
                                    .equals(new Sought.Choice.One(
                                            file.transfer().id())))
                            .findFirst();
                })
                // It asks even if there is none, or the time of its answer would tell.
                .thenCompose(found -> call.read(
                        service.casework()
                                .byBank()
                                .banksOf(List.of(
                                        found.map(file -> file.transfer().payee())
                                                .orElse(sought.ids().getFirst()))),
                        banks -> {
                            var file = found.filter(it ->
                                            banks.isAt(bank(), it.transfer().payee()))
                                    .orElseThrow(() -> none);
                            var isKept = Precondition.at(
                                    banks.readAt(), new Precondition.Thing.TransferRecord(file.position()));
                            return Precondition.allOf(List.of(banks.stillAt(bank()), isKept));
                        }));
    }

    /** Makes a fault of each row that is not one of the {@link BankFlags}, and gives what keeps the rest so. */
    CompletionStage<Precondition> keepOwnMules(RequestRows<Event> rows) {
        var none = new Problem(
                404,
                String.format(
                        Locale.ROOT,
                        "subject: a bank can only flag as a mule an account whose row names it, that is not exempt and has under %,d transfers. Ask the hub's staff for any other",
                        BankFlags.LARGE_TRANSFERS));
        var mules = rows.values().stream().flatMap(row -> muleIn(row).stream()).toList();
        return call.read(service.casework().byBank().flagsOpenTo(bank(), mules), flags -> {
            rows.refuse(rows.values().stream()
                    .filter(row -> muleIn(row).filter(flags.allowed()::contains).isEmpty())
                    .collect(Collectors.toMap(row -> row, _ -> none, (first, _) -> first)));
            return flags.premise();
        });
    }

    private static Optional<Name> muleIn(Event row) {
        return row instanceof Event.Flagged(var account, var flag, boolean remove) && flag == Flag.MULE && !remove
                ? Optional.of(account)
                : Optional.empty();
    }

    private String bank() {
        return call.caller().name();
    }
}
