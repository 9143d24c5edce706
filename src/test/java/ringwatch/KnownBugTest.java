package ringwatch;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.InvocationInterceptor.Invocation;

class KnownBugTest {
    @Test
    void aMarkedTestMayFailAnAssertion() {
        assertThatCode(() -> runMarked(() -> fail("the bug"))).doesNotThrowAnyException();
    }

    @Test
    void butNoOtherThanTheOneThatItNames() {
        assertThatThrownBy(() -> runMarked(() -> fail("a lost transfer"))).hasMessage("a lost transfer");
    }

    @Test
    void andItsFixturesLastChecksStillHold() {
        assertThatThrownBy(() -> runMarked(() -> {
                    KnownBug.MustFail.checkAfterwards(() -> fail("a lost transfer"));
                    return fail("the bug");
                }))
                .hasMessage("a lost transfer");
    }

    @Test
    void aMarkedTestThatPassesFailsTheBuild() {
        assertThatThrownBy(() -> runMarked(() -> null)).hasMessageContaining("no longer shows");
    }

    @Test
    void aMarkedTestThatIsBrokenFailsTheBuild() {
        assertThatThrownBy(() -> runMarked(() -> {
                    throw new IllegalStateException("no fixture");
                }))
                .hasMessage("no fixture");
    }

    @KnownBug(value = "an example", failsWith = "the bug")
    static void runMarked(Invocation<Void> body) throws Throwable {
        KnownBug.MustFail.expectFailure(body, KnownBugTest.class.getDeclaredMethod("runMarked", Invocation.class));
    }
}
