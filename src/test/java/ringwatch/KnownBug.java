package ringwatch;

import static org.assertj.core.api.Assertions.fail;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Marks a test that shows one of the bugs in docs/known-issues.md. It runs, and must fail by an assertion: passing fails the build,
 * so that the mark goes with the bug, and so does any other exception, which would mean that the test itself is broken.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.MustFail.class)
public @interface KnownBug {
    /** What the user sees. */
    String value();

    final class MustFail implements InvocationInterceptor {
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
            String bug = method.getAnnotation(KnownBug.class).value();
            try {
                test.proceed();
            } catch (AssertionError expected) {
                System.out.printf("Failed as expected: %s: %s%n%s%n", method.getName(), bug, expected.getMessage());
                return;
            }
            fail("This known bug no longer shows. Remove its mark and its line in docs/known-issues.md: " + bug);
        }
    }
}
