package ringwatch.pipeline.check.mule.filter;

import java.util.function.Function;
import ringwatch.base.model.Keys;
import ringwatch.cluster.reads.Question;
import ringwatch.store.Countries;
import ringwatch.store.FactKey;
import ringwatch.store.reference.EventPage;

/**
 * Loads into the {@link AccountTable} what was saved before it began to follow the log, or before a country became
 * high-risk. The mules come first, from a list on each shard. The rest takes a scan of every account, for which no check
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
            notices.ask(Countries.SHARD, new LoadQuestions.CountryChanges(notices.through), page -> onPage(page, done));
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
            load(shard, FactKey.NONE, question, done);
        }
    }

    private void load(int shard, byte[] from, Function<byte[], Question<EventPage>> question, Runnable done) {
        notices.ask(shard, question.apply(from), page -> {
            if (page.next().length > 0 && !isStopped) {
                unfinished++;
                load(shard, page.next(), question, done);
            }
            onPage(page, done);
        });
    }

    private void onPage(EventPage page, Runnable done) {
        if (isStopped) {
            return;
        }
        page.events().forEach(table::add);
        if (--unfinished == 0) {
            done.run();
            advance();
        }
    }
}
