# A node that took a leaver's seat stayed unready for ten seconds

**Found by** the simulator's random runs, in three seeds that resize, soon after a returning node began to [wait for the sixth seat](a-site-was-ready-before-its-seat.md).

**Cause.** The newcomer was next in line for a sixth seat, and began to wait. It then got one of five, and waited on for a sixth that nobody could take.

**Fix.** It waits only while six are named, or it is still next in line.

**Test.** Seeds 33 and 51 of `GradedPolicyTest`, and 13 of `ArchiveTest`.
