package ringwatch.tools.oracle;

import java.util.Optional;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;

/** All that was ever saved about an account. There is one object for each, so accounts compare by identity. */
final class Account {
    final Name name;
    final LegsByAmount paid = new LegsByAmount();
    final LegsByAmount received = new LegsByAmount();
    final Versioned<Event.Account> row = new Versioned<>();
    final Versioned<Boolean> mule = new Versioned<>();
    final Versioned<Boolean> exempt = new Versioned<>();
    final Versioned<Boolean> trusted = new Versioned<>();

    Account(Name name) {
        this.name = name;
    }

    boolean isMule(long position) {
        return mule.at(position).orElse(false);
    }

    boolean isExempt(long position) {
        return exempt.at(position).orElse(false);
    }

    boolean isTrusted(long position) {
        return trusted.at(position).orElse(false);
    }

    Optional<Name> customer(long position) {
        return row.at(position).map(Event.Account::customer);
    }
}
