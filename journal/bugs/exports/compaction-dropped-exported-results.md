# Compaction dropped exported results

**Found by** an independent tester (a model) of the operator's tools, on a real broker whose default was `log.cleanup.policy=compact`.

**How it showed.** The exporter made its topics and exited with 0. Kafka then kept one outcome for each transfer and one change of each kind.

**Cause.** Only the bookmark's topic had its policy set and checked.

**Fix.** Every topic has. One that exists and compacts is refused, also that of decisions, whose keys repeat once a retention frees an id.

**Test.** `KafkaTopicsIT`, whose brokers now compact by default.

**Cost.** An export into compacted topics stops until their policy is changed.
