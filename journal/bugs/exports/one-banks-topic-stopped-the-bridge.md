# One bank's topic stopped the bridge for all banks

**Found by** an independent tester (a model) of the connectors, on real brokers. A reviewer (a model) had read two of the ways.

**How it showed.** One damaged byte stopped all replies for good. A deleted topic of replies cost the others about 40 s, and a partition with no leader up to 85 s. 1,500 compressed records ended a bridge of 1 GiB at every start. A second bridge got no work if topics had one partition.

**Cause.** All banks shared one poll of up to 5,000 records, one transaction and one thread. Kafka's default assignor divides each topic by itself.

**Fix.** [A lane for each bank](../../a-lane-for-each-bank.md), polls of ten records that keep nothing of an oversized one, and the cooperative assignor. A byte order mark is now passed over, as in HTTP.

**Test.** `BrokenTopicsIT` breaks south's topics in each way on real brokers, and requires north's replies with no new start of the bridge.

**Cost.** A transaction for each bank in place of one for all. A missing right to one bank's topic now holds that bank, and no longer ends the bridge.
