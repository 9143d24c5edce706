package ringwatch.node.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.input.OldNames;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.cluster.ledger.Clusters;
import ringwatch.store.FactStore;
import ringwatch.store.MemoryFacts;
import ringwatch.store.reference.ReferenceData;

class MergedFlagsTest {
    private static final Keys KEYS = new Keys(Clusters.of(5).keySeed(), 4);
    private static final int ACCOUNTS = 2000;
    private static final int AT_ONCE = 100;

    private final MemoryFacts facts = new MemoryFacts();
    private final List<WeakReference<Saved>> read = new ArrayList<>();
    private int written;
    private long held;

    @Test
    void holdsFewEventsAtOnceHoweverManyAreMerged() {
        for (int n = 0; n < ACCOUNTS; n++) {
            facts.write(ReferenceData.factsOf(
                    KEYS,
                    new Saved(oldFlag(n).position(), OldNames.respell(oldFlag(n).event()))));
            if (n % 2 == 0) {
                var removal = new Event.Flagged(Name.of("BANKDEFF:" + n), Flag.MULE, true);
                facts.write(ReferenceData.factsOf(KEYS, new Saved(ACCOUNTS + 1L + n, removal)));
            }
        }
        var pages = IntStream.range(0, ACCOUNTS)
                .<Supplier<List<Saved>>>mapToObj(n -> () -> {
                    var old = oldFlag(n);
                    read.add(new WeakReference<>(old));
                    return List.of(old);
                })
                .toList();

        new MergedFlags(KEYS, _ -> true, watched(), 2L * ACCOUNTS).keepWhatAnySpellingHad(pages, AT_ONCE);

        assertThat(written)
                .isEqualTo(
                        ACCOUNTS / 2 * ReferenceData.factsOf(KEYS, oldFlag(0)).size());
        assertThat(held).isLessThan(2 * AT_ONCE);
    }

    private static Saved oldFlag(int n) {
        return new Saved(n + 1L, new Event.Flagged(Name.of("BANKDEFFXXX:" + n), Flag.MULE, false));
    }

    /** Counts the writes, and at the first, the events that are still on the heap. */
    private FactStore watched() {
        return (FactStore) Proxy.newProxyInstance(
                FactStore.class.getClassLoader(), new Class<?>[] {FactStore.class}, (_, method, arguments) -> {
                    if (!method.getName().equals("write")) {
                        return method.invoke(facts, arguments);
                    } else if (written++ == 0) {
                        System.gc();
                        held = read.stream().filter(old -> !old.refersTo(null)).count();
                    }
                    return null;
                });
    }
}
