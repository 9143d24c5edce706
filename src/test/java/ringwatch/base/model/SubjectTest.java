package ringwatch.base.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SubjectTest {
    @Test
    void aBankIsTheSenderWhateverItPutsInItsIds() {
        assertThat(Subject.senderOf(Name.of("north:T1"))).isEqualTo("north");
        assertThat(Subject.senderOf(Name.of("north:south:000001"))).isEqualTo("north");
        assertThat(Subject.senderOf(Name.of("north:8a562c67-ca16-48ba-b074-65581be6f011")))
                .isEqualTo("north");
    }

    @Test
    void anIdInNoBanksSpaceIsTheHubs() {
        assertThat(Subject.senderOf(Name.of("T1"))).isEqualTo(Subject.HUB);
    }
}
