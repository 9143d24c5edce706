# A leader that was elected during a move skipped the old seats (mended)

**Found by** a developer (a model), reading Ratis's source for [another cure](../../outliving-a-move.md). It was shown on real members in one process, and not on whole nodes.

**How it shows.** One of five seats moves to another node, and the leader changes while only three have the move's beginning. Those three then commit by themselves. The other three are a majority of the old seats and know of no move, so a cut between the two would let each side save its own transfers.

**Cause.** A new leader's first entry repeats the seats. Ratis 3.3.0 builds it from the new set alone, which ends a move that was never committed. Only with a swap among five can a majority of the new seats miss one of the old.

**Fix.** `Moves.keepBothSets` puts the old set back into that entry. The move ends once it is committed under both.

**Cost.** One more commit after such an election.

**Test.** `HaltedMovesTest.threeOfTheNewSeatsCommitNothingBeforeTheOldOnesHaveTheMove`.
