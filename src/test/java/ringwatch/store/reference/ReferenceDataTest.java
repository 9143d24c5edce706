package ringwatch.store.reference;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.pipeline.check.OneProcessGraph;
import ringwatch.serve.query.AccountLookup;
import ringwatch.store.AccountView;

class ReferenceDataTest {
    private static final Name ACCOUNT = Name.of("A");
    private static final Name ANN = Name.of("Ann");
    private static final Name BEN = Name.of("Ben");

    /** Keys of one bit, so that most names collide. */
    private final Keys keys = new Keys(1, 2, 1);

    private final OneProcessGraph graph = new OneProcessGraph(keys, 1);
    private final ReferenceData reference = new ReferenceData(keys, graph.facts());

    @Test
    void aLaterRowReplacesTheEarlierOneWholeButOnlyFromItsPosition() {
        var first = new Event.Account(ACCOUNT, ANN, "Alpha", "DE");
        var second = new Event.Account(ACCOUNT, BEN, null, null);
        graph.save(first);
        graph.save(second);

        assertThat(reference.row(ACCOUNT, 0)).isNull();
        assertThat(reference.row(ACCOUNT, 1)).isEqualTo(first);
        assertThat(reference.row(ACCOUNT, 2)).isEqualTo(second);
        assertThat(reference.account(ACCOUNT, new Span(1, 2)).customers()).containsExactly(BEN, ANN);
    }

    @Test
    void aFlagThatChangedOftenReadsRightAtEveryPosition() {
        for (int position = 1; position <= 100; position++) {
            graph.save(new Event.Flagged(ACCOUNT, Flag.MULE, position % 2 == 0));
        }
        graph.save(new Event.Flagged(ACCOUNT, Flag.EXEMPT_ACCOUNT, false));

        for (int position = 1; position <= 100; position++) {
            assertThat(reference.account(ACCOUNT, Span.at(position)).mule())
                    .isEqualTo(new FlagState(position % 2 == 1, position));
        }
        assertThat(reference.isExempt(ACCOUNT, 100)).isFalse();
        assertThat(reference.isExempt(ACCOUNT, 101)).isTrue();
    }

    @Test
    void accountsThatShareAKeyKeepTheirOwnFlags() {
        var twins = IntStream.range(0, 20)
                .mapToObj(i -> Name.of("B" + i))
                .filter(name -> keys.key(name) == keys.key(ACCOUNT))
                .toList();
        graph.save(new Event.Flagged(twins.get(0), Flag.EXEMPT_ACCOUNT, false));
        graph.save(new Event.Flagged(twins.get(1), Flag.MULE, false));

        assertThat(reference.isExempt(ACCOUNT, 2)).isFalse();
        assertThat(reference.exemptAccounts(keys.key(ACCOUNT), 2)).containsExactly(twins.get(0));
    }

    @Test
    void aLookupGathersEveryPageOfIdentifiersButNoRemovedOne() {
        var row = new Event.Account(ACCOUNT, ANN, "Alpha", "DE");
        graph.save(row);
        graph.save(new Event.Flagged(ACCOUNT, Flag.MULE, false));
        var phones = IntStream.range(0, 2 * ReferenceData.PAGE_NAMES + 1)
                .mapToObj(i -> Name.of("phone:" + i))
                .toList();
        phones.forEach(phone -> graph.save(new Event.Identifier(ANN, phone, false)));
        long position =
                graph.save(new Event.Identifier(ANN, phones.getFirst(), true)).position();

        var view = lookUp(ACCOUNT, position);

        assertThat(view.row()).isEqualTo(row);
        assertThat(view.flags()).containsExactly(Flag.MULE);
        assertThat(view.identifiers()).containsExactlyInAnyOrderElementsOf(phones.subList(1, phones.size()));
    }

    @Test
    void aLookupOfAnUnknownAccountIsEmpty() {
        assertThat(lookUp(ACCOUNT, 0)).isEqualTo(new AccountView(ACCOUNT, null, List.of(), List.of()));
    }

    @Test
    void anEventWasReplacedOnlyWhileAnotherHasTakenItsPlace() {
        var history = new RowHistory(keys, graph.facts());
        var phone = Name.of("phone:1");
        IntFunction<List<Event>> version = n -> List.of(
                new Event.Account(ACCOUNT, ANN, n == 0 ? "Alpha" : "Beta", null),
                new Event.Identifier(ANN, phone, n == 1),
                new Event.Flagged(ACCOUNT, Flag.MULE, n == 1),
                new Event.Flagged(ACCOUNT, Flag.EXEMPT_ACCOUNT, n == 0),
                new Event.Flagged(phone, Flag.EXEMPT_IDENTIFIER, n == 1),
                new Event.HighRisk("IR", n == 1));
        var both = Stream.concat(version.apply(0).stream(), version.apply(1).stream())
                .toList();
        Stream.of(0, 1, 0).flatMap(n -> version.apply(n).stream()).forEach(graph::save);

        var found = Stream.of(0, 6, 12, 18)
                .map(position -> IntStream.range(0, both.size())
                        .filter(i -> history.wasReplaced(both.get(i), position))
                        .boxed()
                        .toList());

        assertThat(found).containsExactly(List.of(), List.of(), List.of(0, 1, 2, 3, 4, 5), List.of(6, 7, 8, 9, 10, 11));
    }

    private AccountView lookUp(Name account, long position) {
        var lookup = new AccountLookup(keys, graph.edges(), graph.facts());
        graph.serve(lookup::serve);
        var views = new ArrayList<AccountView>();
        lookup.find(account, position, graph.reads(), views::add);
        while (views.isEmpty()) {
            assertThat(graph.reads().runRound()).isTrue();
        }
        return views.getFirst();
    }
}
