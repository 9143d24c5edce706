# The log's scrub turned old rot into an outage

**Found by** an independent tester (a model) of [the new scrub](the-log-and-parcels-were-never-scrubbed.md), before any release had it. Two members were down, and one bit flipped in a third's old segment, which only an archive held. All service ended, and a restart did not help.

**Cause.** The scrub stopped the node, whatever state the others were in. The next start set the whole log aside, with a sound tail that was one of only three copies.

**Fix.** The scrub stops nothing. It fetches the segment's entries from the other members, checks the index and term of each against its own in memory, and replaces the one file.

**Considered.** Stopping only while the other four are up to date. Members would have to agree on whose turn it is, and one bit would still cost a whole log.

**Tests.** `BadDisksTest` mends a segment while only three members run, and four members' from the fifth's. Each file must come back byte for byte. They replace the test that demanded the stop.

**Cost.** Format 5 gains two messages between members. Under format 4 the damage is only logged.

**Left.** A node that starts before its scrub has mended the damage still sets its whole log aside, as in 0.2.0.
