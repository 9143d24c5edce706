/**
 * Accounts, customers, identifiers and flags, as they stood at any position.
 *
 * <p>Each event becomes a few facts that follow from it alone. Nothing is overwritten: a change is a newer version.
 */
@NullMarked
package ringwatch.store.reference;

import org.jspecify.annotations.NullMarked;
