/**
 * The log on Apache Ratis, with what Ratis leaves out: a guard that keeps a member whose disk is empty or old from
 * undoing a commit, synced folders, repair of damaged files, and a leader that gives way when its disk is slow.
 *
 * <p>{@link ringwatch.log.ratis.RatisLog} is the way in. {@code Survey} holds the guard's rule, {@code Guard} applies
 * it, and {@code Gate} enforces the outcome on every message.
 */
@NullMarked
package ringwatch.log.ratis;

import org.jspecify.annotations.NullMarked;
