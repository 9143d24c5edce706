# A test's Kafka broker drew one port twice

**Found by** a full run of the tests, in which `KafkaLossIT` had not ended after 24 minutes. It takes under two.

**Cause.** The tests drew a random port of 1,000, saw that it was free, and let go of it. The broker and its controller both drew 28757, as the broker's own log showed, so it never started.
Each of the ten tests then waited for it. That hits one broker in 1,000. The exporter, which we suspected first, had no part in it.

**Fix.** Brokers, databases and the API's test server take their ports from `FreePorts`, as clusters do. It holds a neighbouring port as a claim that other processes see too.

**Test.** None of its own: the fault was in the tests, and a claimed port cannot be drawn again.
