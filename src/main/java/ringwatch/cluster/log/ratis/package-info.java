/**
 * The log on Apache Ratis, with what Ratis leaves out: a guard that keeps a member whose disk is empty or old from
 * undoing a commit, synced folders, repair of damaged files, and a quick replacement of a failed leader.
 *
 * <p>{@link ringwatch.cluster.log.ratis.RatisLog} is the way in. {@code GuardRule} holds the guard's rule, {@code Guard} applies
 * it, and {@code Gate} enforces the outcome on every message. An entry travels from {@code Proposals} through
 * {@code Appender} and a {@code Link} to the follower's {@code Port} and {@code Inbox}, all on each member's {@code LogLoop}.
 * {@code Voter} and {@code Moves} see to it that somebody can be elected at every step of a move of seats.
 *
 * <p>With six seats, a starting member needs answers from any four others, and with fewer seats from all others. Or it needs those
 * of three members that run and are up to date, or two with four seats. After all were stopped with SIGTERM, four of five go on
 * without the fifth, unless one of the four:
 *
 * <ul>
 *   <li>was stopped before its copy of the log had caught up;
 *   <li>has an empty or old disk;
 *   <li>was down or cut off while another of them restarted, or while a seat moved, and has not heard from that member since.
 * </ul>
 */
@NullMarked
package ringwatch.cluster.log.ratis;

import org.jspecify.annotations.NullMarked;
