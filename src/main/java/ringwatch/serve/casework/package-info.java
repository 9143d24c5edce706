/**
 * What analysts see and do: queues, case files, neighbours, actions and the live overview.
 *
 * <p>Nothing stored here changes. An action is a saved event, the state of a case or transfer is a fold over its
 * actions, and a queue is an index that only grows, filtered as it is read. Every read runs in the query lane, in
 * questions of bounded size.
 */
@NullMarked
package ringwatch.serve.casework;

import org.jspecify.annotations.NullMarked;
