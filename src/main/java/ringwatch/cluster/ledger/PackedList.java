package ringwatch.cluster.ledger;

import java.util.AbstractList;
import ringwatch.base.model.Event;

/** Events that stay packed on their way to the log. Each is made afresh when it is asked for. */
final class PackedList extends AbstractList<Event> {
    final Events events;

    PackedList(Events events) {
        this.events = events;
    }

    @Override
    public Event get(int index) {
        return events.get(index);
    }

    @Override
    public int size() {
        return events.size();
    }
}
