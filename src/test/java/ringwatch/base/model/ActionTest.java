package ringwatch.base.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Action.Target;
import ringwatch.base.model.Action.Verb;
import ringwatch.base.wire.Codec;

class ActionTest {
    record OfFormat3(Target target, Name subject, Verb verb, String by, long at, String why, long seen, long through) {}

    private static final Name ID = Name.of("T1");

    @Test
    void aReleaseOfFormat3ReadsAsTodays() {
        assertThat(storedInFormat3("Her son\nReleased although the payer is a mule."))
                .isEqualTo(release("Her son").despite("the payer is a mule"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "a.", "a\nReleased although b.", "a\nReleased although .", "a\nReleased although b"})
    void itsReasonIsShownAsItWasAndItsResendIsKnown(String why) {
        assertThat(storedInFormat3(why).explanation()).isEqualTo(why);
        assertThat(release(why).repeats(storedInFormat3(why))).isTrue();
    }

    @Test
    void anAnalystsOwnWordsOverruleNothing() {
        var codec = Codec.of(Action.class);

        var stored = codec.decode(codec.encode(release("a\nReleased although b.")));

        assertThat(stored.overruled()).isEmpty();
        assertThat(release("a").repeats(stored)).isFalse();
    }

    private static Action release(String why) {
        return new Action(Target.TRANSFER, ID, Verb.RELEASE, "ana", 1, why, 0, 0).forTransferAt(77);
    }

    private static Action storedInFormat3(String why) {
        var old = new OfFormat3(Target.TRANSFER, ID, Verb.RELEASE, "ana", 1, why, 0, 77);
        return Codec.of(Action.class).decode(Codec.of(OfFormat3.class).encode(old));
    }
}
