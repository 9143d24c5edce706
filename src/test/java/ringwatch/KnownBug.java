package ringwatch;

import static org.assertj.core.api.Assertions.fail;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Marks a test that shows one of the bugs in docs/known-issues.md. It runs, and must fail by the assertion that the mark names. Any
 * other failure fails the build, and so does passing, so that the mark goes with the bug.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.MustFail.class)
public @interface KnownBug {
    /** What the user sees. */
    String value();

    /** The {@code as(...)} of the assertion that fails, or words from its message that no other failure has. */
    String failsWith();

    final class MustFail implements InvocationInterceptor {
        private static final ScopedValue<AtomicReference<Runnable>> LAST_CHECK = ScopedValue.newInstance();

        @Override
        public void interceptTestMethod(
                Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
                throws Throwable {
            expectFailure(test, call.getExecutable());
        }

        @Override
        public void interceptTestTemplateMethod(
                Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
                throws Throwable {
            expectFailure(test, call.getExecutable());
        }

        static void expectFailure(Invocation<Void> test, Method method) throws Throwable {
            var bug = method.getAnnotation(KnownBug.class);
            var lastCheck = new AtomicReference<Runnable>(() -> {});
            try {
                ScopedValue.where(LAST_CHECK, lastCheck).call(test::proceed);
            } catch (AssertionError failure) {
                if (!isFailure(bug.failsWith(), failure)) {
                    throw failure;
                }
                System.out.printf(
                        "Failed as expected: %s: %s%n%s%n", method.getName(), bug.value(), failure.getMessage());
                lastCheck.get().run();
                return;
            }
            fail("This known bug no longer shows. Remove its mark and its line in docs/known-issues.md: "
                    + bug.value());
        }

        private static boolean isFailure(String words, AssertionError failure) {
            return String.valueOf(failure.getMessage()).replaceAll("\\s+", " ").contains(words);
        }

        /** A marked test ends at its failure, before its fixture's last checks. Those of its latest fixture must hold all the same. */
        public static void checkAfterwards(Runnable check) {
            if (LAST_CHECK.isBound()) {
                LAST_CHECK.get().set(check);
            }
        }
    }
}
