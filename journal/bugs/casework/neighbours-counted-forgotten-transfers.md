# A neighbour was shown with transfers that were forgotten

**Found by** an independent tester (a model) of hubs and the heap, on five real nodes. A developer (a model) had suspected it from the code.

**How it showed.** A retention had forgotten 200 of an account's 201 transfers. Its own page listed one. From its neighbour's page, `/v1/neighbours` gave it 201, and the console drew it as a hub. An account with one transfer showed 100, after 99 resends and conflicts.

**Cause.** The count was the store's degree, which is only an upper bound. It includes void resends and what is forgotten, until a merge erases it.

**Fix.** A list of up to 10,000 edges is counted by the scan that lists it, which leaves both out.

**Test.** `RetentionTest.aNeighbourIsNotCountedWithItsForgottenTransfers`.

**Cost.** One look reads up to 20,000 edges for each of about eighty neighbours. That was not timed. A longer list still gives its degree, since counting eighty hubs exactly would read millions of edges. The API calls the figure approximate.

**Later.** The degree is no longer shown at all. A count stops at its bound and says so, with `"exact": false` and "at least". An account's own count had the same fault above 100,000,
and a customer's count of accounts included former ones beyond the first 40. `NeighboursTest` has the first two. A hub among the neighbours now costs its 20,000 edges, once however often it is listed.
