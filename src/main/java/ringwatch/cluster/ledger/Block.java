package ringwatch.cluster.ledger;

import java.util.List;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Policy;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;

/** Live transfers at consecutive positions under one policy, still in the form that the log gave them. Any thread may read it. */
record Block(long firstPosition, SavedEvents.Batch batch, Policy policy) {
    static Block of(Subject subject) {
        var events = new Events.Plain(List.of(new Event.Live(subject.transfer())));
        return new Block(subject.position(), new SavedEvents.Batch(events), subject.policy());
    }

    int size() {
        return batch.events.size();
    }

    Transfer transfer(long position) {
        return ((Event.Live) batch.events.get(indexOf(position))).transfer();
    }

    Name id(long position) {
        return batch.events instanceof Events.Live live
                ? LiveBatches.unpackId(live.packed(), live.offsets()[indexOf(position)])
                : transfer(position).id();
    }

    Subject subject(long position) {
        return new Subject(position, transfer(position), policy);
    }

    long idKey(long position, Keys keys) {
        return batch.events instanceof Events.Live
                ? batch.keys(keys)[LiveBatches.NAMES * indexOf(position)]
                : keys.key(transfer(position).id());
    }

    int indexOf(long position) {
        return (int) (position - firstPosition);
    }
}
