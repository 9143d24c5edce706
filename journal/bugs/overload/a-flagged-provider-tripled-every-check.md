# A flagged provider tripled the cost of every check

**Found by** a run at full size, which flagged an account with 100,000 transfers each way in the same second as a retention, and had 262,000 transfers refused. With the flag alone, a later run decided 21,000 a second of 30,000.

**Cause.** Of a mule with over 20,000 transfers the nodes kept only a sketch of its neighbours' keys. For as long as the flag stood, every check listed its payee's customer, identifiers and their holders, in four rounds.
The sketch also let through each exempt shop that the mule had paid, so a check read its payee's payments to shops only to learn their names. A transfer asked 15 questions instead of 6.5.

**Fix.** Each node reads such a hub's neighbours by name, and marks whoever is linked to them. Only a payee that is marked has its links listed. [The decision](../../ordinary-acts.md) has the figures and what is left.

**Tests.** `HubSurroundingsTest`, and `MuleOracleTest`, whose small hubs now have their surroundings read. Six of its 24 cases fail if those do not follow changes of links.
The stories of costly checks in `FlaggedHubsTest` had relied on every check listing links. An exempt neighbour now makes their payees do so, with the same limits. `CrowdsTest` expects one question where it had two.

**Cost.** The flag's request waits up to 50 s for that reading. It needs format 7.

**Still open.** At full size the reading times out 17 percent for a minute or more. `twoNodesShareTheReading` is expected to fail.
