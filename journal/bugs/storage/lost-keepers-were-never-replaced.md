# Lost keepers of parcels were never replaced

**Found by** an independent tester (a model) of disks and recovery. Two of seven nodes were lost and removed after an import, while an archive was between two runs. `fewest_copies` was 3, but 15 parcels lay on one node alone.
That node then lost its disk. It never got ready again, and the archive could not go on.

**Cause.** Parcels were made to live for seconds, so their keepers were fixed. Archives came later, and hold them for days.

**Fix.** Each node works out from the placement who succeeds a keeper that is leaving or given up, and a successor fetches the parcel. Nodes need not agree, since none deletes a parcel before its release.
A lost node leaves only once no node's status says that it owes parcels. A node gets ready without a parcel that every other node says it lacks.

**Considered.** New keepers in the ledger. That takes a proposal for up to 200,000 parcels, and would do nothing until format 5 is in force.

**Tests.** `LostKeepersTest`.

**Cost.** While parcels are open, each node goes through their list four times a second on the loop that keeps them. Format 5 gains a message, and a field of the status. Under format 4 successors fetch, but `nodes remove` does not wait for them.
