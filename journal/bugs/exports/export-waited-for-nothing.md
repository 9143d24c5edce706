# `export --once` never ended beside another exporter, and lost commits stayed lost

**Found by** an independent tester (a model) of clients, with PostgreSQL on five real nodes.

| How it showed | Cause | Fix | Test in `ExporterTest` |
| --- | --- | --- | --- |
| Beside a standing exporter and under traffic, `--once` went on although the target had all that it was to wait for | Each session set itself a new goal, and could meet it only by a write of its own, which the rival beat | The goal is set once, and the target's own bookmark can meet it | `aSingleRunEndsOnceARivalHasWrittenAllThatThereWasAtItsStart` |
| After a failover to a standby that lacked the last commits, they were not written again while no transfer came | An exporter with nothing to write never touched its target | It then reads the bookmark in each round | `commitsThatTheTargetLosesWhileAllIsQuietAreWrittenAgain` |

**Cost.** An idle export to PostgreSQL makes five small queries a second.
