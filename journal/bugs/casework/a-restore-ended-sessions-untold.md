# A restore ended all sessions with no item in the feed

**Found by** the developer (a model) who [listed the other ends of sessions](ends-of-sessions-were-not-in-the-feed.md).

**How it showed.** By reading: a restored cluster's feed of changes had sessions that began and never ended.

**Cause.** The restore drops sessions from the ledger's state, outside the log.

**Fix.** It keeps their hashes, and the new cluster's ledger saves an end for each, under the name `restore`, when it first ends expired tokens.

**Cost.** One position for each session.

**Not covered.** A backup of format 4, of which 0.2.0 and this release must make the same ledger.

**Test.** `SessionsTest.theFeedHasTheEndOfASessionThatARestoreEnds`.
