# How the benchmark checks answers at any size

## The problem

A checker that approves everything is very fast. Plants catch that, but not a search that gives up among hubs: only a
second search on real approvals does. The oracle keeps everything on the heap, which cannot hold 1.5 billion transfers.

## Options

| Option | Outcome |
| --- | --- |
| The whole workload in the oracle | Used in the test with a million transfers. It does not grow much further |
| Ask the cluster for edges | Not built: it would trust the store that is being checked |
| A second, numeric ring search in the benchmark | Not built: a third statement of the rules to keep right |
| Gather each approval's surroundings from the generator, and let the oracle judge that excerpt | Chosen |

The gathering is loose on purpose. It walks both ways from the transfer, one step for each pass over the history, and merges
the bounds of all legs that reach an account. Either direction holds every ring, so the smaller goes to the oracle. More
transfers only add reasons, so a fault found on an excerpt is real, even though the benchmark knows nothing of other clients.

## What we measured

- Against the whole oracle on 30,000 transfers of history, it finds every wrong approval of all four kinds (`MarkingTest`).
- In the demo, at 750,000 transfers, all 100 sampled approvals were searched exhaustively.
- At scale 0.05, against a stand-in server that approved everything, 175 of 200 were. That sample includes transfers that a real
  cluster would have held. The whole run used under 6 minutes of CPU and a 3 GiB heap. Full size has not been tried.

## What went wrong

The first load test never ended. A call that the client moved away from a silent node was lost inside the client, and the
benchmark waited for it without a bound. The client was fixed, and the wait now has a bound and reports what stayed unanswered.

The first demo left its nodes running when it ran under the tests. It picked them out by the folder in their command lines,
and missed them there, most likely because the tests' long class path pushed the folder out of what Java reports.
It now stops all of its child processes.
