package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.serve.casework.Surroundings.Count;
import ringwatch.serve.casework.Surroundings.Group;
import ringwatch.serve.casework.Surroundings.Kind;
import ringwatch.serve.casework.Surroundings.Neighbour;
import ringwatch.serve.casework.Surroundings.Thing;
import ringwatch.serve.casework.Surroundings.Tie;
import ringwatch.serve.query.AccountLookup;
import ringwatch.serve.query.Inquiries;
import ringwatch.store.AccountView;
import ringwatch.store.Direction;
import ringwatch.store.Edges;
import ringwatch.store.Ref;
import ringwatch.store.reference.Names;
import ringwatch.store.reference.ReferenceData;
import ringwatch.store.reference.Span;

/** Looks one step around. Of a hub's lists only a bounded part is read, and the latest of that are listed. */
final class Neighbours {
    /** Counting the names on a list stops after this many pages. */
    private static final int MAX_PAGES = 20;

    /** A list of edges is in the order of their amounts, so finding the latest means reading it. */
    private static final int MAX_EDGES = 100_000;

    /** One look counts the transfers of some eighty accounts. */
    private static final int MAX_COUNTED_EDGES = BankFlags.LARGE_TRANSFERS;

    @WireId(707)
    record RefsOf(Name account, Direction direction, long position) implements Question.Query<Refs> {}

    private record Timed(long timeMicros, long ref) {
        static final Comparator<Timed> OLDEST_FIRST =
                Comparator.comparingLong(Timed::timeMicros).thenComparingLong(Timed::ref);
    }

    /** The latest of the refs that were read, by their transfers' times, and the oldest of them first. */
    record Refs(Count count, List<Long> refs) {}

    @WireId(708)
    record GlanceAt(Name account, long position, long announcedThrough) implements Question.Query<Glance> {}

    record Glance(Count transfers, boolean mule) {}

    @WireId(723)
    record BelongsTo(Name account, Name customer, long position) implements Question.Query<Boolean> {}

    @WireId(709)
    record NamesOf(Tie tie, Name owner, @Nullable Name from, long position) implements Question.Query<Names> {}

    private final Archive archive;
    private final Keys keys;
    private final Edges edges;
    private final ReferenceData reference;
    private final AccountLookup accounts;
    private final SelfTransfers selfTransfers;

    Neighbours(Archive archive, Edges edges) {
        this.archive = archive;
        this.keys = archive.keys;
        this.edges = edges;
        this.selfTransfers = new SelfTransfers(archive);
        this.reference = archive.reference;
        this.accounts = new AccountLookup(keys, edges, archive.facts);
    }

    void serve(Answers answers) {
        selfTransfers.serve(answers);
        answers.serve(
                BelongsTo.class,
                Boolean.class,
                (_, ask) -> ask.customer.equals(
                        reference.account(ask.account, Span.at(ask.position)).customer()));
        answers.serve(RefsOf.class, Refs.class, (_, ask) -> refs(ask));
        answers.serve(GlanceAt.class, Glance.class, (_, ask) -> glance(ask));
        answers.serve(NamesOf.class, Names.class, (_, ask) -> switch (ask.tie) {
            case ACCOUNTS -> reference.accountsOf(ask.owner, ask.from, ask.position);
            case IDENTIFIERS -> reference.identifiersOf(ask.owner, ask.from, Span.at(ask.position));
            default -> reference.holdersOf(ask.owner, ask.from, Span.at(ask.position), ReferenceData.PAGE_NAMES);
        });
    }

    void around(Thing centre, @Nullable Name via, Inquiries.Moment moment, Reads reads, Consumer<Surroundings> done) {
        var look = new Look(centre.name(), moment, reads);
        Consumer<List<Group>> plain = groups -> done.accept(new Surroundings(centre, null, groups));
        switch (centre.kind()) {
            case ACCOUNT ->
                archive.askTransfers(
                        reads, via == null ? List.of() : List.of(via), came -> look.aroundAccount(came, done));
            case CUSTOMER ->
                look.ownAccounts(
                        own -> look.names(Tie.IDENTIFIERS, Kind.IDENTIFIER, held -> plain.accept(List.of(own, held))));
            case IDENTIFIER -> look.names(Tie.HOLDERS, Kind.CUSTOMER, holders -> plain.accept(List.of(holders)));
            case TRANSFER, CASE -> plain.accept(List.of());
        }
    }

    private Refs refs(RefsOf ask) {
        long key = keys.key(ask.account);
        var latest = new PriorityQueue<>(Timed.OLDEST_FIRST);
        int[] count = {0};
        boolean whole = edges.scan(key, ask.direction, ask.position, (_, _, timeMicros, ref) -> {
            latest.add(new Timed(timeMicros, ref));
            if (latest.size() > Surroundings.MAX_LISTED) {
                latest.remove();
            }
            return ++count[0] < MAX_EDGES;
        });
        return new Refs(
                new Count(count[0], whole),
                latest.stream().sorted(Timed.OLDEST_FIRST).map(Timed::ref).toList());
    }

    private Glance glance(GlanceAt ask) {
        long key = keys.key(ask.account);
        var state = reference.account(ask.account, Span.at(ask.position));
        var transfers = count(key, Direction.OUT, ask.announcedThrough)
                .plus(count(key, Direction.IN, ask.announcedThrough))
                .plus(selfTransfers.latest(ask.account, ask.announcedThrough).count());
        return new Glance(transfers, state.mule().set());
    }

    /** The store's degree would include resends, and what is forgotten but not yet erased. */
    private Count count(long key, Direction direction, long position) {
        long[] count = {0};
        boolean whole = edges.scan(key, direction, position, (_, _, _, _) -> ++count[0] < MAX_COUNTED_EDGES);
        return new Count(count[0], whole);
    }

    /** One look, from the query loop. */
    private final class Look {
        private final Name centre;
        private final Inquiries.Moment moment;
        private final Reads reads;

        Look(Name centre, Inquiries.Moment moment, Reads reads) {
            this.centre = centre;
            this.moment = moment;
            this.reads = reads;
        }

        void aroundAccount(List<TransferFile> via, Consumer<Surroundings> done) {
            accounts.find(
                    centre,
                    moment.lastPosition(),
                    reads,
                    view -> payments(
                            Direction.IN,
                            via,
                            in -> payments(
                                    Direction.OUT,
                                    via,
                                    out -> toItself(
                                            via,
                                            itself -> done.accept(new Surroundings(
                                                    new Thing(Kind.ACCOUNT, centre),
                                                    view,
                                                    List.of(customerOf(view), in, out, itself)))))));
        }

        /** Only an account's own row tells whether it is still the customer's. */
        void ownAccounts(Consumer<Group> then) {
            collect(
                    Tie.ACCOUNTS,
                    ever -> reads.<Name, Boolean>askAll(
                            ever.items(),
                            keys::shard,
                            name -> new BelongsTo(name, centre, moment.lastPosition()),
                            belongs -> {
                                var own = IntStream.range(0, belongs.size())
                                        .filter(belongs::get)
                                        .mapToObj(ever.items()::get)
                                        .toList();
                                var listed = own.stream()
                                        .limit(Surroundings.MAX_LISTED)
                                        .toList();
                                glanceAt(
                                        listed,
                                        glances -> then.accept(new Group(
                                                Tie.ACCOUNTS,
                                                new Count(own.size(), ever.complete()),
                                                IntStream.range(0, listed.size())
                                                        .mapToObj(i -> account(listed.get(i), glances.get(i), null))
                                                        .toList())));
                            }));
        }

        void names(Tie tie, Kind kind, Consumer<Group> then) {
            collect(
                    tie,
                    names -> then.accept(new Group(
                            tie,
                            new Count(names.items().size(), names.complete()),
                            names.items().stream()
                                    .limit(Surroundings.MAX_LISTED)
                                    .map(name -> plain(kind, name))
                                    .toList())));
        }

        private void collect(Tie tie, Consumer<Listing<Name>> then) {
            collect(new NamesOf(tie, centre, null, moment.lastPosition()), MAX_PAGES, new ArrayList<>(), then);
        }

        private void collect(NamesOf ask, int pagesLeft, List<Name> names, Consumer<Listing<Name>> then) {
            reads.ask(keys.shard(centre), ask, page -> {
                names.addAll(page.names());
                if (page.next() == null || pagesLeft == 1) {
                    then.accept(new Listing<>(names, page.next() == null));
                } else {
                    collect(new NamesOf(ask.tie, centre, page.next(), ask.position), pagesLeft - 1, names, then);
                }
            });
        }

        private void payments(Direction direction, List<TransferFile> via, Consumer<Group> then) {
            var tie = direction == Direction.OUT ? Tie.PAID : Tie.PAID_BY;
            reads.ask(keys.shard(centre), new RefsOf(centre, direction, moment.announcedThrough()), list -> {
                boolean isHub = list.count.value() > list.refs.size();
                reads.<Long, TransferFile>askAll(
                        list.refs, Ref::idShard, ref -> new Archive.TransferAt(Ref.position(ref)), latest -> {
                            var missed = via.stream()
                                    .filter(came -> isHub
                                            && came.transfer().isLeg()
                                            && latest.stream()
                                                    .noneMatch(file -> file.stored()
                                                                    .position()
                                                            == came.stored().position()));
                            farEnds(
                                    Stream.concat(missed, latest.stream()).toList(),
                                    direction,
                                    ends -> then.accept(
                                            new Group(tie, isHub ? list.count : Count.of(ends.size()), ends)));
                        });
            });
        }

        private void toItself(List<TransferFile> via, Consumer<Group> then) {
            selfTransfers.find(
                    reads,
                    centre,
                    moment.announcedThrough(),
                    via,
                    found -> farEnds(
                            found.files(),
                            Direction.OUT,
                            ends -> then.accept(new Group(Tie.PAID_ITSELF, found.count(), ends))));
        }

        /** Edges are found by key, so their transfers confirm that they are this account's. */
        private void farEnds(List<TransferFile> found, Direction direction, Consumer<List<Neighbour>> then) {
            var files = found.stream()
                    .filter(file -> end(file, direction.opposite()).equals(centre))
                    .toList();
            var names = files.stream().map(file -> end(file, direction)).toList();
            glanceAt(
                    names,
                    glances -> then.accept(IntStream.range(0, files.size())
                            .mapToObj(i -> account(names.get(i), glances.get(i), files.get(i)))
                            .toList()));
        }

        private void glanceAt(List<Name> names, Consumer<List<Glance>> then) {
            var distinct = names.stream().distinct().toList();
            reads.<Name, Glance>askAll(
                    distinct,
                    keys::shard,
                    name -> new GlanceAt(name, moment.lastPosition(), moment.announcedThrough()),
                    glances -> then.accept(names.stream()
                            .map(name -> glances.get(distinct.indexOf(name)))
                            .toList()));
        }
    }

    private static Name end(TransferFile file, Direction direction) {
        return direction == Direction.OUT
                ? file.transfer().payee()
                : file.transfer().payer();
    }

    private static Group customerOf(AccountView view) {
        var customer = Optional.ofNullable(view.row()).map(Event.Account::customer).stream()
                .map(name -> plain(Kind.CUSTOMER, name))
                .toList();
        return new Group(Tie.CUSTOMER, Count.of(customer.size()), customer);
    }

    private static Neighbour account(Name name, Glance glance, @Nullable TransferFile by) {
        return new Neighbour(new Thing(Kind.ACCOUNT, name), glance.transfers, glance.mule, by);
    }

    private static Neighbour plain(Kind kind, Name name) {
        return new Neighbour(new Thing(kind, name), Count.of(0), false, null);
    }
}
