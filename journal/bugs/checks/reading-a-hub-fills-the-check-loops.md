# The first payments to a large hub got other banks refused

**Found by** an independent tester (a model) who checked a record against the promises, after [rationing](../../rationing.md) had met it on many machines. 250 payments a second to a hub of two million payers got another bank 3,170 refusals in four seconds.

**Cause.** To rule out `near_mule`, a node reads the hub's edges once, a slice for each question. Every waiting check asked its first 16 times on the check loops, and each question there waited for the hub's lock,
which the slow lane held for 32,768 edges at a time. Admission read those queues as overload, and blamed the bank that sent most.

**Fix.** A hub that 16 slices cannot cover is read only in the slow lane. A check asks once on a check loop, which answers if it has a lead or is sure. The lock is fair, and held for 4,096 edges at most.

**Test.** `CrowdsTest.aHubThatIsTooLargeToReadInTimeIsReadInTheSlowLane`. On five real nodes on six shared cores, the other bank then had no refusal and 67 timeouts in 10,000, and the slowest alert took 4.1 s.
An earlier run, with the machine's load at over 100 on 32 cores, collapsed: thousands of calls got no answer in 10 s, and an alert took 62 s. Its logs were not kept, so the load is only my guess at the cause.

**Cost.** The first payment to a hub of over 65,536 edges goes to the slow lane at once, even if a lead lies early among them.

**Still open.** Flagging a hub makes all checks wait for its sketch, and mule probes are charged to no sender.
