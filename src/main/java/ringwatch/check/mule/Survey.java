package ringwatch.check.mule;

import static ringwatch.cluster.Question.Lane.SLOW;

import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import ringwatch.cluster.Question;
import ringwatch.graph.Ref;
import ringwatch.graph.reference.Names;
import ringwatch.graph.reference.Span;
import ringwatch.model.Flag;
import ringwatch.model.Keys;
import ringwatch.model.Name;

/** The background reads that each role calls for, and what their answers add. Reading anything twice is harmless. */
final class Survey {
    /** A question, over the span that the filter needs when it is sent. The answer is used under the lock. */
    record Read<A>(int shard, Function<Span, Question<A>> question, Consumer<A> then) {}

    private final Keys keys;
    private final Contents contents;
    private final Growth growth;
    private final Consumer<Read<?>> reads;

    Survey(Keys keys, Contents contents, Growth growth, Consumer<Read<?>> reads) {
        this.keys = keys;
        this.contents = contents;
        this.growth = growth;
        this.reads = reads;
    }

    /** Adds the reads that one stage makes for the note at an address. */
    void plan(Stage stage, int address) {
        var note = (Note.Entered) contents.tape.at(address);
        int name = note.name();
        switch (note.role()) {
            case START -> mules();
            case MULE -> mule(stage, name);
            case MULES_CUSTOMER -> identifiersOf(name, contents.muleCircle);
            case MULES_IDENTIFIER -> fewHoldersOf(name, Role.KIN);
            case KIN -> accountsOf(name, account -> growth.enter(Role.NEIGHBOUR, account));
            case NEIGHBOUR -> neighbour(name);
            case NEIGHBOURS_CUSTOMER -> identifiersOf(name, contents.neighbourCircle);
            case IDENTIFIER -> fewHoldersOf(name, Role.LINKED_CUSTOMER);
            case LINKED_CUSTOMER -> accountsOf(name, growth::addLinked);
            case HUB -> {}
            case WIDE -> crowdOf(name, note.circle(), null);
            case CROWDS_CUSTOMER -> customerIn(stage, name, contents.circle(note.circle()));
        }
    }

    private void mules() {
        for (int shard = 0; shard < keys.shards(); shard++) {
            list(shard, Ask.MulesOf::new, growth::addMule, null);
        }
    }

    private void mule(Stage stage, int mule) {
        if (stage == Stage.NEIGHBOURS) {
            legsOf(mule, EdgePage.Cursor.START);
            return;
        }
        var name = contents.names.name(mule);
        ask(keys.shard(name), span -> new Ask.StateOf(name, span), state -> {
            growth.noteFlag(Flag.MULE, mule, state.mule());
            state.customers().forEach(customer -> growth.addCustomerOfMule(mule, customer));
        });
    }

    private void neighbour(int neighbour) {
        var name = contents.names.name(neighbour);
        ask(keys.shard(name), span -> new Ask.StateOf(name, span), state -> {
            growth.noteFlag(Flag.EXEMPT_ACCOUNT, neighbour, state.exempt());
            state.customers().forEach(customer -> growth.addCustomerOfNeighbour(neighbour, customer));
        });
    }

    private void customerIn(Stage stage, int customer, Circle crowd) {
        if (stage == Stage.NEIGHBOURS) {
            accountsOf(customer, account -> growth.addMember(crowd, customer, contents.names.add(account)));
        } else {
            identifiersOf(customer, crowd);
        }
    }

    private void legsOf(int mule, EdgePage.Cursor from) {
        long key = contents.names.key(mule);
        ask(keys.shard(key), span -> new Ask.EdgesOf(key, from, span.through()), page -> {
            if (page.isHub()) {
                growth.addHub(mule);
                return;
            }
            for (long ref : page.refs()) {
                ask(Ref.idShard(ref), _ -> new Ask.AnyTransferAt(Ref.position(ref)), found -> {
                    if (found.leg() != null) {
                        growth.addLeg(mule, found.leg());
                    }
                });
            }
            if (page.next() != null) {
                legsOf(mule, page.next());
            }
        });
    }

    /** Gives each holder a role, unless they fill more than a page and so are a crowd. */
    private void fewHoldersOf(int identifier, Role role) {
        if (contents.crowds.ofWide(identifier) == null) {
            holdersOf(identifier, null, page -> {
                if (page.next() == null) {
                    page.names().forEach(holder -> growth.enter(role, holder));
                } else {
                    growth.addWide(identifier);
                }
            });
        }
    }

    private void crowdOf(int identifier, int circle, @Nullable Name from) {
        holdersOf(identifier, from, page -> {
            page.names().forEach(holder -> growth.addToCrowd(circle, holder));
            if (page.next() != null) {
                crowdOf(identifier, circle, page.next());
            }
        });
    }

    private void holdersOf(int identifier, @Nullable Name from, Consumer<Names> then) {
        var name = contents.names.name(identifier);
        ask(keys.shard(name), span -> new Ask.HoldersOf(name, from, span, SLOW), holders -> {
            if (holders.exempt().since() > 0) {
                growth.noteFlag(Flag.EXEMPT_IDENTIFIER, identifier, holders.exempt());
            }
            boolean wasOvertaken = holders.exempt().isSetFrom(contents.floor)
                    && !contents.isAlwaysSet(Flag.EXEMPT_IDENTIFIER, identifier);
            if (wasOvertaken) {
                holdersOf(identifier, from, then);
            } else {
                then.accept(holders.page());
            }
        });
    }

    private void accountsOf(int customer, Consumer<Name> each) {
        var name = contents.names.name(customer);
        list(keys.shard(name), (from, span) -> new Ask.AccountsOf(name, from, span.through(), SLOW), each, null);
    }

    private void identifiersOf(int customer, Circle circle) {
        var name = contents.names.name(customer);
        list(
                keys.shard(name),
                (from, span) -> new Ask.IdentifiersOf(name, from, span, SLOW),
                identifier -> growth.addIdentifier(circle, customer, identifier),
                null);
    }

    private void list(
            int shard,
            BiFunction<@Nullable Name, Span, Question<Names>> question,
            Consumer<Name> each,
            @Nullable Name from) {
        ask(shard, span -> question.apply(from, span), page -> {
            page.names().forEach(each);
            if (page.next() != null) {
                list(shard, question, each, page.next());
            }
        });
    }

    private <A> void ask(int shard, Function<Span, Question<A>> question, Consumer<A> then) {
        reads.accept(new Read<>(shard, question, then));
    }
}
