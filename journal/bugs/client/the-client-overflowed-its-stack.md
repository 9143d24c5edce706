# A broken connection overflowed the Java client's stack

**Found by** an independent tester (a model) of clients and connectors, on five real nodes.

**How it showed.** 30,000 transfers were submitted at once. All got 200, but after 17.5 s, 884 `StackOverflowError`s and 99 MiB of log.

**Cause.** A connection ended while many streams had bodies that waited for flow control. Netty resets such a stream as it closes. That write failed,
and handling the failure closed the next stream, one level deeper.

**Fix.** When a connection fails or ends, `BrokenStreams` marks all its streams as reset, so none writes again. Nodes use the same handler.
A bound on the calls under way would only have lowered the depth.

**Test.** `GatheredWritesTest.streamsWithUnsentBodiesEndOneAfterAnotherAndNotOneInsideAnother`. The tester's four bursts of 30,000 now took 6.1 to 7.6 s each,
with no overflow. Why the connection had ended was not traced.

**Cost.** None while a connection is sound.
