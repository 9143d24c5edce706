package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.cluster.reads.Reads;
import ringwatch.serve.query.Inquiries;

/**
 * The accounts that a bank may flag as mules by itself, and what keeps them so. An exempt one is left to the hub's staff, who vouched for it.
 * So is a large one, whose flag would cost every bank's checks and put all its partners near a mule.
 */
public record BankFlags(Set<Name> allowed, Precondition premise) {
    /** An account with so many is large. It is half of what the mule filter lists one by one, which leaves a mule room to grow. */
    public static final int LARGE_TRANSFERS = 10_000;

    /** Of another bank's account it reads only the row. */
    static void read(
            Keys keys,
            Reads reads,
            String bank,
            List<Name> accounts,
            Inquiries.Moment moment,
            Consumer<BankFlags> done) {
        AccountBanks.read(keys, reads, accounts, moment.lastPosition(), banks -> {
            var repeated = new ArrayList<Name>();
            var fresh = new ArrayList<Name>();
            banks.at(bank).forEach((account, state) -> {
                if (state.mule().set()) {
                    repeated.add(account);
                } else if (!state.exempt().set()) {
                    fresh.add(account);
                }
            });
            reads.<Name, Neighbours.Glance>askAll(
                    fresh,
                    keys::shard,
                    account -> new Neighbours.GlanceAt(account, moment.lastPosition(), moment.announcedThrough()),
                    glances -> {
                        var small = IntStream.range(0, fresh.size())
                                .filter(i -> glances.get(i).transfers().isBelow(LARGE_TRANSFERS))
                                .mapToObj(fresh::get)
                                .toList();
                        done.accept(new BankFlags(
                                Set.copyOf(Stream.concat(repeated.stream(), small.stream())
                                        .toList()),
                                Precondition.allOf(List.of(banks.stillAt(bank), unexempted(small, banks.readAt())))));
                    });
        });
    }

    private static Precondition unexempted(List<Name> accounts, long readAt) {
        return new Precondition(
                readAt,
                accounts.stream()
                        .<Precondition.Thing>map(account ->
                                new Precondition.Thing.Row(new Event.Flagged(account, Flag.EXEMPT_ACCOUNT, true)))
                        .toList());
    }
}
