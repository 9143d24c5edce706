package ringwatch.pipeline.check.mule.filter;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ExpectedTest {
    @Test
    void aChangeThatIsAskedForAgainIsGivenUpLaterAndStillBeganFirst() {
        var expected = new Expected<String>();
        expected.add("A", 1, 100);
        expected.add("B", 2, 200);

        assertThat(expected.add("A", 3, 300)).isFalse();

        assertThat(expected.endBefore(400)).isEqualTo(100);
        assertThat(expected.removeOneBefore(3)).isTrue();
        assertThat(expected.has("A")).isTrue();
        assertThat(expected.remove("A")).isTrue();
        assertThat(expected.endBefore(400)).isEqualTo(400);
    }
}
