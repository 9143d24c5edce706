package ringwatch.check.mule;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Optional;

/**
 * The busy accounts that this node was lately asked about. Guarded by the lock of {@link Filters}.
 *
 * <p>When it is full it reads no more, rather than forget an account that is in use: accounts that pushed each other out
 * would never be read to their end. Only new edges that double the limit force one out.
 */
final class BusyAccounts {
    private final Limits limits;
    private final Notices notices;

    /** Least lately used first. */
    private final Long2ObjectLinkedOpenHashMap<BusyAccount> accounts = new Long2ObjectLinkedOpenHashMap<>();

    private long edges;

    BusyAccounts(Limits limits, Notices notices) {
        this.notices = notices;
        this.limits = limits;
    }

    /** One that is new follows events from now on, and has yet to read the edges that are already announced. */
    BusyAccount get(long key) {
        var account = accounts.getAndMoveToLast(key);
        if (account == null) {
            account = new BusyAccount(notices.announced());
            accounts.put(key, account);
        }
        account.lastUsedNotice = notices.count();
        return account;
    }

    boolean hasNoRoomFor(long key) {
        return isFull() && get(key).unread() != null;
    }

    Optional<BusyAccount.Unread> nextPage(long key) {
        return isFull() ? Optional.empty() : Optional.ofNullable(get(key).unread());
    }

    /** Does nothing if another thread was first with this page, or the account has been forgotten. */
    void onPage(long key, BusyAccount.Unread asked, EdgePage page) {
        var account = accounts.get(key);
        if (account != null && asked.equals(account.unread())) {
            account.addPage(page);
            edges += page.refs().length;
        }
    }

    /** An account that has been forgotten meanwhile no longer counts. */
    void pick(long key, BusyAccount account, long other, long ref) {
        if (account.pick(other, ref) && account.equals(accounts.get(key))) {
            edges++;
        }
    }

    boolean keeps(long key) {
        return accounts.containsKey(key);
    }

    void onLeg(long payer, long payee, long ref) {
        var paying = accounts.get(payer);
        var paid = accounts.get(payee);
        if (paying != null) {
            paying.add(payee, ref);
            edges++;
        }
        if (paid != null) {
            paid.add(payer, ref);
            edges++;
        }
    }

    void makeRoom() {
        while (isFull() && (edges > 2 * limits.keptEdges() || isIdle(accounts.get(accounts.firstLongKey())))) {
            edges -= accounts.removeFirst().size();
        }
    }

    void forget(NearKeys nearKeys) {
        accounts.values().forEach(account -> account.forget(nearKeys));
    }

    private boolean isFull() {
        return edges > limits.keptEdges();
    }

    private boolean isIdle(BusyAccount account) {
        return notices.count() - account.lastUsedNotice > limits.idleNotices();
    }
}
