# An action could cross an imported flag, and a closing a colleague's release

**Found by** the developer (a model) of [an earlier fix](a-stale-action-undid-a-later-change.md), who left both as known bugs.

**How it showed.** Only in the ledger's tests. An action on an account was saved above an imported flag if 256 more flags landed between its read and its save.
A closing or a bulk action was saved above a colleague's resolution of one of the case's transfers that landed in that time.

**Cause.** The ledger kept the last 256 flags, and took a premise that was older for good. It kept no resolutions, and a bulk action had no premise.

**Fix.** Premises are ruled on by the [hashes of recent changes](../api/a-change-held-up-in-the-network.md), which replace the list of recent actions. They reach 262,144 flags back, and a premise that is older fails
and is read again. A resolution touches the cases that its condition names. A bulk action with `seen` rests on the premise that its case is untouched, and each new try looks for colleagues' resolutions since the last.

Failing closed on the 256 would have refused every action during an import. Letting a release's condition fail on other resolutions would have changed how old logs replay.

**Tests.** The last three of `ConditionsTest`. The one of the bulk action asked for just that change to conditions, and now gives its batch the premise.
On five real nodes, 57 of 57 actions with `seen` succeeded during an import of a million accounts and a million flags. The races themselves were not seen on real nodes.

**Cost.** One more read for each page of a bulk action. An action on a case or an account reads again if one of its transfers is resolved at that moment.
