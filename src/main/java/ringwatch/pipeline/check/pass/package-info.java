/** The check for money that an account receives and passes on, whole or in parts. See docs/checks.md. */
@NullMarked
package ringwatch.pipeline.check.pass;

import org.jspecify.annotations.NullMarked;
