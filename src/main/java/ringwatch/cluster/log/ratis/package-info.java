/**
 * The log on Apache Ratis, with what Ratis leaves out: a guard that keeps a member whose disk is empty or old from
 * undoing a commit, synced folders, repair of damaged files, and a quick replacement of a failed leader.
 *
 * <p>{@link ringwatch.cluster.log.ratis.RatisLog} is the way in. {@code GuardRule} holds the guard's rule, {@code Guard} applies
 * it, and {@code Gate} enforces the outcome on every message. An entry travels from {@code Proposals} through
 * {@code Appender} and a {@code Link} to the follower's {@code Port} and {@code Inbox}, all on each member's {@code LogLoop}.
 */
@NullMarked
package ringwatch.cluster.log.ratis;

import org.jspecify.annotations.NullMarked;
