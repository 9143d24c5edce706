package ringwatch.check.mule;

import java.util.Iterator;
import ringwatch.model.Name;

/** One of a filter's lists as it stood, newest first. It is made under the lock, and takes it again for each name that is read. */
final class NameList implements Iterable<Name> {
    private final Object lock;
    private final NameTable names;
    private final Relation relation;
    private final int owner;
    private final int newest;
    private final int size;

    NameList(Object lock, NameTable names, Relation relation, int owner) {
        this.lock = lock;
        this.names = names;
        this.relation = relation;
        this.owner = owner;
        this.newest = relation.newest(owner);
        this.size = relation.size(owner);
    }

    int size() {
        return size;
    }

    @Override
    public Iterator<Name> iterator() {
        return new Iterator<>() {
            private int next = newest;

            @Override
            public boolean hasNext() {
                return next > 0;
            }

            @Override
            public Name next() {
                synchronized (lock) {
                    var name = names.name(next);
                    next = relation.before(owner, next);
                    return name;
                }
            }
        };
    }
}
