package ringwatch.export;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class KafkaTargetTest {
    private static final int BROKERS_DEFAULT = -1;

    @Test
    void aNewTopicOutlivesADiskWhereThereAreBrokersEnough() {
        var onThree = KafkaTarget.newTopic("t", Optional.empty(), Map.of("a", "b"), 3);
        var onTwo = KafkaTarget.newTopic("t", Optional.empty(), Map.of("a", "b"), 2);

        assertThat((int) onThree.replicationFactor()).isEqualTo(3);
        assertThat(onThree.configs()).isEqualTo(Map.of("a", "b", "min.insync.replicas", "2"));
        assertThat((int) onTwo.replicationFactor()).isEqualTo(BROKERS_DEFAULT);
        assertThat(onTwo.configs()).isEqualTo(Map.of("a", "b"));
    }
}
