# Payments between two accounts that often pay each other timed out other banks

**Found by** an independent tester (a model) of the core.

**How it showed.** Two accounts have paid each other 200,000 times, and one bank sends 80 more such payments a second. Five nodes ran on six cores of a busy machine, once each:

| | That bank's timeouts, of 1,600 | Another bank's, of 1,200 |
| --- | ---: | ---: |
| The tester's run | 483 | 158 |
| The same, with the past payments all one way | 0 | 0 |
| Before the fix, at a load of about 100 on 32 cores | 1,030, and 111 refused | 414 |
| After it, at the same load | 3 | 6 |

**Cause.** Each search listed the pair's own transfers, though no ring can use one: 25,110 units of work in the test. That is under the 65,536 that a search may do beside
the other checks, so nobody was charged.

**Fix.** Every probe names the account that its trail came from, and the shard passes over rows of edges to that one, in a loop that only compares keys. We had thought that this needs an order by far end.
It needs none, since leaving out an unwanted edge early spoils no order of time.

Of each 256 the slice still gives one, which the search drops. So the limit of a slice, the room in an answer and the sender's account of work all cover the passing over, with no new count.

**Tests.** `HostileShapesTest.thePayersAndPayeesOwnTransfersWithEachOtherAreNotAllRead` failed before, and now takes under 400 units. Two more have a ring among the pair's transfers, and a chain. `EdgeModelTest` holds such slices against a plain list.

**Cost.** Eight more bytes for each probe on the wire, and one comparison for each edge that a slice gives.

## Still open

The work is about a hundredth of what it was, and still grows with the pair's history. Other shapes cost as much as the pair did, such as two accounts with 1,500 partners each.
A search between 2,048 and 65,536 units counts against its sender only while many run at once (`HardSearchesTest.aStreamOfSearchesThatEachFitIsChargedToItsSender`, expected to fail).

A fixed rate of such work for each sender cannot tell harm from ordinary use. The pair's bank took 0.4 million units a second of each node. By the figures of `SearchBenchmark`, ordinary traffic of 3,000 checks a second takes more.
Letting each of a sender's checks earn 2,048 units, and calling its searches hard once they have spent more, [made real nodes worse](middling-searches-are-charged-to-nobody.md).
