# Who may add transfers

**Problem.** Under second approvals, one admin's token could add six transfers, make an account busy, and so weaken a finding.
[The first cure](bugs/api/one-admin-weakened-a-finding.md) refused all named admins. That cut off a hub in the middle of an upgrade, and was undone.

**Choice.** Transfers cannot wait for a second name, but the right to add them can. The rule `submitters` lists the admins that have it, and changes only with two names, as a bank's token is made.

The earlier entry weighed such a list, and rejected it because each hub would be refused until it had changed over. The ledger now fills it in the entry that begins format 6, with all admins' tokens of a cluster that has second approvals. Before that entry nothing is refused. So neither an upgrade nor a restore has a gap.

| Other design, none of them built | Why not |
| --- | --- |
| List whoever has submitted before | The log does not keep senders, and a person who once imported history would keep the right |
| Add an empty list to the change that turns second approvals on | It would show in the feed as something that nobody set, and a hub's first own list would get 428 |

**What failed.** The first list changed the rules in force under their old version, which the shards had stored already. The simulator saw one key get two values. A version is now stored without what came after it.

**What stays.** A listed token can pad, as a bank's can. On an upgraded cluster, people stay listed until two admins take them off: nothing in the log tells them from programs.
A hub that turns second approvals on must list itself in the same call, or gets 403 until it has.

**Tests.** `TwoNamesIT.oneAdminPadsNoAccount` and `aHubSubmitsOnEveryNodeOnceTwoNamesHaveListedIt`; `TextRulesTest`.
