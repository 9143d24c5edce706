# Tokens that start and stop on all nodes at once

**Problem.** Tokens are events in the log, and each node follows the log at its own pace. A token made on one node may be
used on another a millisecond later, and a revoked one must stop. Asking the cluster for every request would put a
barrier through the log in front of every transfer.

**Choice.** A node trusts its own ledger when that knows the token, and the rare cases pay:

- **A miss** asks the cluster before it answers 401. Misses share a query, one at a time, so a flood of bad tokens costs
  one barrier for each round trip. A miss never joins a query that is already running, which may be older than its token.
- **A revocation** answers only when every peer in touch reports a notice at or past its position, or after 3 s.
- **A read** checks the token again before it is sent. The query has then brought the node up to date, or failed.
  We first took that for true of every read. A decided row is found without the log, so a node that is not ready refuses it.
- **A slow upload** is checked again when its body ends.

Leases were the other option: a node would stop serving unless it had heard from the leader lately, and a revocation would
wait one lease out. That closes the gap below, but ties the answer to clock rates. It was not built.

**The gap.** A node that was frozen through a revocation, and handles a request in the moment before it catches up or
notices that it is out of touch, can accept a write with the old token, or show that bank a row which is already decided.
