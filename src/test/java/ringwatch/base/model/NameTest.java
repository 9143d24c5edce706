package ringwatch.base.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class NameTest {
    @Test
    void packsUuidsAndIbans() {
        assertThat(Name.of("8a562c67-ca16-48ba-b074-65581be6f011").packed()).hasSize(17);
        assertThat(Name.of("DE89370400440532013000").packed()).hasSize(14);
    }

    @Test
    void everyTextComesBackAndNoTwoShareAPacking() {
        var random = new SplittableRandom(1);
        var parts = List.of(
                "",
                "0",
                "00",
                "12345",
                "9".repeat(300),
                "é",
                "💶",
                ":",
                "BANK:",
                "a",
                "-",
                "٣",
                "8a562c67-ca16-48ba-b074-65581be6f011",
                "8A562C67-CA16-48BA-B074-65581BE6F011",
                "00000000-0000-0000-0000-000000000000");
        var seen = new HashMap<Name, String>();
        for (int i = 0; i < 20_000; i++) {
            var text = random.ints(random.nextInt(1, 5), 0, parts.size())
                    .mapToObj(parts::get)
                    .collect(Collectors.joining());
            assertThat(Name.of(text)).hasToString(text);
            assertThat(seen.computeIfAbsent(Name.of(text), _ -> text)).isEqualTo(text);
        }
    }
}
