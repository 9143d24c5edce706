# An election on a full disk cost a member its whole log

**Found by** an independent tester (a model) of disks and recovery. A reviewer (a model) read out the second half.

**How it showed.** Three disks were filled and the leader was paused for half a second. `raft-meta` then had 0 bytes on all three.
At the next start each moved its sound log to `damaged/`, the guard saw three empty disks, and the cluster never served again.

**Cause.** Ratis renames its temporary file over the good one even after a failed write. It writes `raft-meta` that way at each
vote, and `raft-meta.conf` at each new leader, where it only logs the failure. Our check at the start took either for damage to the whole log.

**Fix.**

- `VoteFile` writes the vote itself, and renames only what it has forced.
- A vote file that is empty, missing or garbled is written anew with the term of the last entry. That is no worse than an old disk,
  which the guard covers. It also mends what an earlier release left.
- `raft-meta.conf` is [no longer believed](a-flipped-bit-in-the-seats.md).

**Tests.** `VoteFileTest.aWriteThatFailsLeavesTheLastVote` votes in a process whose files may not grow, and fails with Ratis's stream. Its first version wrote
to `/dev/full` and passed without the fix, since there the sync fails too and Ratis then renames nothing.
`LogFilesTest.aSmallFileThatIsSpoiltOnAllMembersAtOnceCostsNoLog`
spoils one kind of file on all five members, in five ways. Its three cases fail on the old code.

**Cost.** None on a transfer's way. A vote still takes one sync: forcing the folder too would lengthen each election, for a loss that the guard covers.
