# A flipped bit in the list of seats spread to other members

**Found by** an independent tester (a model) of disks and recovery.

**How it showed.** One bit of a port in one member's `raft-meta.conf` was flipped. That member won an election and committed its list,
so four files had the wrong port and the fifth member got no entries, while `status` showed five ready nodes. With the bit in an id the node ended at every start.

**Cause.** The file has no checksum, and once the log is trimmed it was the only record of the seats.

**Options.**

| Option | Outcome |
| --- | --- |
| Call a list that differs from the known members damage | Where the wrong port has spread, four members would give up their logs together |
| A checksummed copy beside the file | One more file that can be older than the trim point |
| **Keep the seats in the trim point** | Chosen. One rename moves both, and they travel to a follower together |

**Fix.** The trim point's file holds the seats as of its entry, behind a checksum. Each start makes `raft-meta.conf` anew from it, or deletes
it if the log was never trimmed. A trim point that is damaged, or from an earlier release, gets its seats from the segments, or else from a
`raft-meta.conf` whose ids are plausible. Only if nothing tells the seats is the log set aside. Members are called at the address
that goes with their id, so a wrong one that has already spread does no harm.

Reading Ratis showed a further slip. With a trim point it sends its *newest* seats, and the follower drops those again with the next entry, falling back
to the cluster's first five until it has caught up. The leader now sends the seats of the point.

**A wrong guess.** The check of an old `raft-meta.conf` first refused a peer with another member's address. But one bit turns one member's port into
another's, and the test then lost all five logs. Now only an id that is unknown, at a known member's address, counts as damage.

**Tests.** In `LogFilesTest`: `aBitThatChangesAnAddressOrAnIdAmongTheSeatsCostsNoSeat` and `theFilesOfEarlierReleasesOpenEvenWithAWrongAddressInAllOfThem`. Both fail on the old code.

**Cost.** The trim point has a new format, which earlier releases cannot read. Theirs is converted at the first start.
