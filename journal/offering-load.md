# Offering 100,000 a second, and measuring it

## The problem

At full size two clients gave up when the cluster broke at 46,000 a second, so nobody saw whether it would have recovered. Each client judged only its own share.
Beside five nodes the client took 61 µs a transfer, more than their HTTP. And at 85,000 a second alerts were read 7 s late, by a reader that could not keep up.

All local runs here were made on a machine that other work kept at a load of 25 to 120, once each. Trust the counts and the large ratios.

## Resends have a budget

A refused transfer came back after one to three seconds, for as long as the caller allowed. If a cluster takes a third of what is offered and callers allow 30 s, that makes
about ten resends for each new transfer, by arithmetic. They cost both sides, and crowd out the new ones.

| Option | Verdict |
| --- | --- |
| Longer pauses | They delay recovery from a short refusal, and bound nothing. Not built |
| A window of resends under way | A refusal returns in 3 ms, so a window of 256 still allows 80,000 a second. Not built |
| Tokens that good answers earn | A lone batch that was refused earns nothing, and trickles in. Not built |
| **A token for each resend, returned if it gets through** | Chosen. Only resends that fail are rationed: 500 a second for each thread, and a tenth of the new calls |

The old client and the new each sent 10,000 a second, at the same time, to five cold nodes that refused for about half a minute. The old one gave up with 37,821 of its 900,000 transfers decided.
The new one got all of them decided. That is the budget together with the next change, and we did not run either alone.

**This makes `bench` a milder sender in an overload than a bank that simply retries.** A figure for overload should say so, and admission must also be tested against senders with no budget.

`bench` used to stop once it was 5 s behind. Now only a search does. Any other run stops when its waiting transfers would fill the heap.

## The client's cost

| Change | Why |
| --- | --- |
| One thread takes up to 32 waiting transfers before the next gets any, where it took 8 | Fewer threads wake, and more answers share a connection |
| The sender wakes every millisecond, not every half | The same. It adds a quarter of a millisecond to the mean latency |
| Requests are made ahead, on a thread of their own | The sending thread did that between sends, for 4 of its 8 µs |
| Each token's header is built once | It was joined and compared as a `String` for every call |

Against a stand-in that answers after 22 ms, at 50,000 a second, the old client took 2.3 cores. The new one took 1.7 on G1, and 1.5, 2.0 and 2.5 on ZGC. At 20,000, with three clients and the stand-in
crowded on six cores, old and new both took 0.9. So the gain is at most a third, and the four changes were not timed one by one. Three quarters of what is left is Vert.x, Netty and the kernel.
Going round Vert.x's pool would save 7%, and reading replies without a tree 3%. Neither was built.

## The first measured second

Against the stand-in, every run stalled for 1 to 4 s just as the warm-up ended. We blamed the collector, but the log of the compiler showed over 40 hot methods thrown away within 0.3 s. Two branches,
"is this still the warm-up?", had never been taken, and the first scrape for `--costs` led Jackson and the JDK down new paths. The stand-in met its first HTTP/1.1 at the same moment, and may have had a share.

The two tests are now arithmetic, and a scrape that does not count is made halfway through the warm-up. At 50,000 a second the p99 went from 1,178 and 4,186 ms to 38, of which the stand-in has 25.

## ZGC: tried, and taken back

G1 paused the client for 3 to 7 ms every two seconds, and for up to 110 ms with a large backlog. ZGC's longest pause was under a millisecond, so `c749f994` made it the default.

Left alone it let the heap fill to 86 to 91% before it began, and one local run had five allocation stalls. On many machines, two runs then broke with the client itself 2 and 5 s late. In the one that we read, that began in the 26th second,
before any refusal, and about when a heap of that size would first be full. Clients also took 25 to 35 s to get ready, and touching a heap takes four times as long under ZGC. We have no log of the collector from those machines, so both causes are likely and not shown.

A collection every second (`a866e403`) cured the filling here, but G1 was known to work there, and its usual pauses are too short to move a p99. So `07bea257` went back to it. Pauses still count as latency, and the report now says how late the client itself was.

## One verdict

Percentiles cannot be added, so `--report` writes the histograms, and `bench-merge` judges their sum. We passed over a coordinator that gathers them by itself: it would need a port and a protocol, to save copying three files.

## The feed of alerts

A page of 10,000 was gathered in ten steps of 1,024, each of which asked every shard, and after each the whole page was weighed again with streams. Now the first step shows what an alert weighs, and later ones take up to 4,096.
One step would be quicker still, but a page of the largest alerts could then outgrow a frame.

In one cluster with both builds, pages of 10,000 took 286 to 542 ms from two old nodes and 161 to 305 from two new ones, ten times each. That was before [plain files](plain-files.md), which make each step cheaper.
`bench` also fetches the next page while it reads one, unpacks only its own alerts, and polls every 250 ms, where it waited 100. That can add 250 ms to an alert's measured delay.

On overloaded nodes a page still ends at its limit of 2 s with few alerts, so the reader falls behind there. A rate of 25,000 alerts a second has not been tried on many machines.
