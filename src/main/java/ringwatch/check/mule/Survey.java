package ringwatch.check.mule;

import static ringwatch.cluster.Question.Lane.SLOW;

import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import ringwatch.check.mule.Stages.Read;
import ringwatch.check.mule.Stages.Stage;
import ringwatch.check.mule.Stages.Topic;
import ringwatch.cluster.Question;
import ringwatch.graph.Ref;
import ringwatch.graph.reference.AccountState;
import ringwatch.graph.reference.Names;
import ringwatch.graph.reference.Span;
import ringwatch.model.Keys;
import ringwatch.model.Name;

/** The background reads of one filter. A stage reads each list once, page by page, however often it is asked to. */
final class Survey {
    /** What an exemption made a filter pass over must be read after all when the exemption changes. */
    enum Purpose {
        FIRST,
        AFTER_EXEMPTION
    }

    /** A list on one shard, whose pages of type {@code A} start at places of type {@code P}. */
    private record Paged<P, A>(
            int shard,
            BiFunction<@Nullable P, Span, Question<A>> question,
            Function<A, @Nullable P> next,
            Consumer<A> then) {}

    private final Keys keys;
    private final Stages stages;

    Survey(Keys keys, Stages stages) {
        this.keys = keys;
        this.stages = stages;
    }

    void mules(Consumer<Name> each) {
        for (int shard = 0; shard < keys.shards(); shard++) {
            read(Stage.MULES, null, names(shard, Ask.MulesOf::new, each), null);
        }
    }

    void stateOf(Stage stage, Purpose purpose, Name account, Consumer<AccountState> then) {
        var topic = new Topic(Ask.StateOf.class, purpose, account);
        stages.add(stage, new Read<>(topic, keys.shard(account), span -> new Ask.StateOf(account, span), then));
    }

    void accountsOf(Stage stage, Name customer, Consumer<Name> each) {
        var list = names(
                keys.shard(customer), (from, span) -> new Ask.AccountsOf(customer, from, span.through(), SLOW), each);
        read(stage, new Topic(Ask.AccountsOf.class, Purpose.FIRST, customer), list, null);
    }

    void identifiersOf(Stage stage, Name customer, Consumer<Name> each) {
        var list = names(keys.shard(customer), (from, span) -> new Ask.IdentifiersOf(customer, from, span, SLOW), each);
        read(stage, new Topic(Ask.IdentifiersOf.class, Purpose.FIRST, customer), list, null);
    }

    void holdersOf(Stage stage, Purpose purpose, Name identifier, Consumer<Ask.Holders> eachPage) {
        var list = new Paged<Name, Ask.Holders>(
                keys.shard(identifier),
                (from, span) -> new Ask.HoldersOf(identifier, from, span, SLOW),
                holders -> holders.page().next(),
                eachPage);
        read(stage, new Topic(Ask.HoldersOf.class, purpose, identifier), list, null);
    }

    void edgesOf(Name mule, Consumer<EdgePage> eachPage) {
        long key = keys.key(mule);
        var list = new Paged<EdgePage.Cursor, EdgePage>(
                keys.shard(key),
                (from, span) -> new Ask.EdgesOf(key, from == null ? EdgePage.Cursor.START : from, span.through()),
                EdgePage::next,
                eachPage);
        read(Stage.NEIGHBOURS, new Topic(Ask.EdgesOf.class, Purpose.FIRST, mule), list, null);
    }

    void legAt(long ref, Consumer<Ask.Leg> then) {
        stages.add(
                Stage.NEIGHBOURS,
                new Read<>(
                        null,
                        Ref.idShard(ref),
                        _ -> new Ask.AnyTransferAt(Ref.position(ref)),
                        found -> Optional.ofNullable(found.leg()).ifPresent(then)));
    }

    private static Paged<Name, Names> names(
            int shard, BiFunction<@Nullable Name, Span, Question<Names>> question, Consumer<Name> each) {
        return new Paged<>(shard, question, Names::next, page -> page.names().forEach(each));
    }

    private <P, A> void read(Stage stage, @Nullable Topic topic, Paged<P, A> list, @Nullable P from) {
        stages.add(
                stage, new Read<A>(topic, list.shard(), span -> list.question().apply(from, span), page -> {
                    list.then().accept(page);
                    var next = list.next().apply(page);
                    if (next != null) {
                        read(stage, null, list, next);
                    }
                }));
    }
}
