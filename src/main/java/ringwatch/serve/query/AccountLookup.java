package ringwatch.serve.query;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.AccountQuestions;
import ringwatch.store.AccountView;
import ringwatch.store.Direction;
import ringwatch.store.Edges;
import ringwatch.store.Facts;
import ringwatch.store.SelfPayers;
import ringwatch.store.reference.AccountState;
import ringwatch.store.reference.Names;
import ringwatch.store.reference.ReferenceData;
import ringwatch.store.reference.Span;

/** Shows an account to people, from its own shard and its customer's. */
public final class AccountLookup {
    @WireId(520)
    public record StateOf(Name account, long position) implements Question.Query<AccountState> {}

    @WireId(521)
    record IdentifiersOf(Name customer, @Nullable Name from, long position) implements Question.Query<Names> {}

    @WireId(522)
    record HasTransfers(Name account, long position) implements Question.Query<Boolean> {}

    private final Keys keys;
    private final Edges edges;
    private final Facts facts;
    private final ReferenceData reference;

    public AccountLookup(Keys keys, Edges edges, Facts facts) {
        this.edges = edges;
        this.facts = facts;
        this.keys = keys;
        this.reference = new ReferenceData(keys, facts);
    }

    public void serve(Answers answers) {
        AccountQuestions.serve(keys, facts, answers);
        answers.serve(HasTransfers.class, Boolean.class, (_, q) -> hasTransfers(q.account(), q.position()));
        answers.serve(
                StateOf.class, AccountState.class, (_, q) -> reference.account(q.account(), Span.at(q.position())));
        answers.serve(
                IdentifiersOf.class,
                Names.class,
                (_, q) -> reference.identifiersOf(q.customer(), q.from(), Span.at(q.position())));
    }

    /** Whether anything is known of the account in a view: from the view itself, or from a transfer that is announced. */
    public void exists(AccountView view, long announcedThrough, Reads reads, Consumer<Boolean> then) {
        if (view.row() != null || !view.flags().isEmpty()) {
            then.accept(true);
        } else {
            reads.ask(keys.shard(view.account()), new HasTransfers(view.account(), announcedThrough), then);
        }
    }

    /** An account of which nothing was saved gives a view with no row, flags or identifiers. */
    public void find(Name account, long position, Reads reads, Consumer<AccountView> then) {
        reads.ask(keys.shard(account), new StateOf(account, position), state -> {
            var row = state.row();
            var identifiers = new ArrayList<Name>();
            Runnable done = () -> then.accept(new AccountView(account, row, flagsOf(state), List.copyOf(identifiers)));
            if (row == null || row.customer() == null) {
                done.run();
            } else {
                collect(new IdentifiersOf(row.customer(), null, position), reads, identifiers, done);
            }
        });
    }

    private boolean hasTransfers(Name account, long position) {
        return Arrays.stream(Direction.values())
                        .anyMatch(list -> !edges.scan(keys.key(account), list, position, (_, _, _, _) -> false))
                || SelfPayers.include(keys, facts, account, position);
    }

    private void collect(IdentifiersOf question, Reads reads, List<Name> identifiers, Runnable done) {
        reads.ask(keys.shard(question.customer()), question, page -> {
            identifiers.addAll(page.names());
            if (page.next() == null) {
                done.run();
            } else {
                collect(
                        new IdentifiersOf(question.customer(), page.next(), question.position()),
                        reads,
                        identifiers,
                        done);
            }
        });
    }

    private static List<Flag> flagsOf(AccountState state) {
        var flags = new ArrayList<Flag>();
        if (state.mule().set()) {
            flags.add(Flag.MULE);
        }
        if (state.exempt().set()) {
            flags.add(Flag.EXEMPT_ACCOUNT);
        }
        if (state.trusted()) {
            flags.add(Flag.TRUSTED);
        }
        return List.copyOf(flags);
    }
}
