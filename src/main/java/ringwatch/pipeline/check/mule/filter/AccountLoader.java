package ringwatch.pipeline.check.mule.filter;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Saved;
import ringwatch.cluster.reads.Question;
import ringwatch.store.Countries;
import ringwatch.store.FactKey;
import ringwatch.store.reference.EventPage;

/**
 * Loads into the {@link AccountTable} what was saved before it began to follow the log, or before a country became
 * high-risk. The mules and the reported accounts come first, from a list on each shard. The rest takes a scan of every account, for which no check
 * waits. Used under the lock.
 */
final class AccountLoader {
    private final Keys keys;
    private final Notices notices;
    private final AccountTable table;
    private final boolean scans;
    private final Runnable onMules;
    private int unfinished;
    private boolean isStopped;

    AccountLoader(Keys keys, Notices notices, AccountTable table, boolean scans, Runnable onMules) {
        this.keys = keys;
        this.notices = notices;
        this.table = table;
        this.scans = scans;
        this.onMules = onMules;
    }

    /** Its table is replaced. */
    void stop() {
        isStopped = true;
    }

    /** Starts what is due, unless something is under way. */
    void advance() {
        if (unfinished > 0) {
            return;
        }
        if (!table.has(AccountTable.MULES)) {
            Runnable done = () -> {
                table.onLoaded(AccountTable.MULES);
                onMules.run();
            };
            unfinished = keys.shards() + 1;
            notices.ask(
                    Countries.SHARD,
                    new LoadQuestions.CountryChanges(notices.through),
                    page -> onPage(page.events(), done));
            loadAll(from -> new LoadQuestions.MuleFlags(from, notices.through), done);
        } else if (scans
                && !(table.has(AccountTable.EXEMPTIONS)
                        && table.unloadedCountries().isEmpty())) {
            var countries = table.unloadedCountries();
            boolean exemptions = !table.has(AccountTable.EXEMPTIONS);
            long since = notices.lastReference;
            unfinished = keys.shards();
            loadAll(from -> new LoadQuestions.AccountFacts(from, exemptions, countries, since, notices.through), () -> {
                countries.forEach(table::onLoaded);
                table.onLoaded(AccountTable.EXEMPTIONS);
            });
        }
    }

    private void loadAll(Function<byte[], Question<EventPage>> question, Runnable done) {
        for (int shard = 0; shard < keys.shards(); shard++) {
            load(shard, FactKey.NONE, List.of(), question, done);
        }
    }

    /** A page's last event is held back, since only the next page tells whether it is a repeat. */
    private void load(
            int shard,
            byte[] from,
            List<Saved> heldBack,
            Function<byte[], Question<EventPage>> question,
            Runnable done) {
        notices.ask(shard, question.apply(from), page -> {
            var events = EventPage.withoutRepeats(
                    Stream.concat(heldBack.stream(), page.events().stream()).toList());
            int sure = events.size();
            if (page.next().length > 0 && !isStopped) {
                sure = Math.max(0, sure - 1);
                unfinished++;
                load(shard, page.next(), List.copyOf(events.subList(sure, events.size())), question, done);
            }
            onPage(events.subList(0, sure), done);
        });
    }

    private void onPage(List<Saved> events, Runnable done) {
        if (isStopped) {
            return;
        }
        events.forEach(table::add);
        if (--unfinished == 0) {
            done.run();
            advance();
        }
    }
}
