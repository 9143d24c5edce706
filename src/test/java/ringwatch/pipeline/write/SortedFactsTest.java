package ringwatch.pipeline.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import ringwatch.store.FactStore;
import ringwatch.store.Table;

class SortedFactsTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void factsComeBackAsTheyWere() {
        for (int round = 0; round < 300; round++) {
            var facts = new TreeMap<byte[], byte[]>(Arrays::compareUnsigned);
            for (int i = random.nextInt(40); i > 0; i--) {
                facts.put(bytes(6), bytes(200));
            }
            var builder = new SortedFacts.Builder(16);
            facts.forEach(builder::add);

            var unpacked = builder.build(3, Table.ROWS).unpack();

            assertThat(unpacked).map(FactStore.Fact::key).containsExactlyElementsOf(facts.keySet());
            assertThat(unpacked).map(FactStore.Fact::value).containsExactlyElementsOf(facts.values());
        }
    }

    /** Of few values, so that keys begin alike and some begin others. */
    private byte[] bytes(int most) {
        var bytes = new byte[random.nextInt(most)];
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = (byte) random.nextInt(-1, 2);
        }
        return bytes;
    }
}
