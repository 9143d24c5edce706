# A node whose writer stalled as it got back in touch refused transfers

**Found by** a long search of the simulator, with seeds 7400157, 7405034 and 7417605: "A calm cluster decides in time" was broken by "This node is working off what it has missed".

**Cause.** A node that returns says that it is not ready until its writer has caught up, so that balancers prefer the others. Ingest refused for any cause of unreadiness. But other copies answer for one stalled writer, so the node could have decided in time.

**Fix.** If only its writer is behind, it still says that it is not ready, and takes what it is sent.

**Tests.** The three seeds are in `SeedsTest`, and all failed before.

**Cost.** None that we know of.
