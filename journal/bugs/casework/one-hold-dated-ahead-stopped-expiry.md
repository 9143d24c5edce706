# One hold that was dated ahead stopped all later ones from expiring

**Found by** two independent testers (models), one of aging and one with a recorder of requests. The clocks were a day ahead for some seconds. Of 400 holds from after that, none expired.

**Cause.** A shard's scan ended at the first row that was not due. That took `decided_at` to rise with position.

**Fix.** Each pass goes as far as the dates allow, and then on to where the cluster's running time says that transfers are due. The rule itself now checks the date, so a row that is dated ahead stays
behind like one with an objection, and expires at its own time. The question to the shards is unchanged, so nodes of 0.2.0 can answer it.

The testers proposed to pass over rows that are dated after the present. That misses a row which is ahead by less than `hold_for`: by the time the scan reaches it, its date is past.

A step that threw also ended expiry for good and untold, which a reviewer (a model) had read in the code. It is now logged and tried again. No trigger is known, and no test has it.

**Cost.** One more scan of each shard in a pass. Holds just behind such a row expire up to a sixteenth of `hold_for` late, plus any time for which the cluster stood still.

**Test.** `ExpiryTest.aHoldThatIsDatedAheadKeepsNoLaterOneFromExpiringAndExpiresAtItsOwnTime`.
