# Over a slow link the Java client took healthy nodes for frozen

**Found by** an independent tester (a model) of clients and connectors. Over 2 Mbit/s, `submit` of 1.1 MB had not ended after 75 s and 33 MB. Plain POSTs took 12 s.

**Cause.** A node counted as heard only when a whole answer had come, and the probe waited behind the call's own bytes. So the call moved on, its first copy went on using the link, and each copy slowed the next.

**Fix.** Any byte on the connection is a sign of life (`Line`): parts of an answer, and HTTP/2's requests for more of a body. A large call that has moved bears silence twice as long each time, from one second on.
Taking the first answer of any copy was not built, since the two sufficed.

**Test.** `RingwatchClientTest.anAnswerThatKeepsTricklingInIsWaitedFor`. Over the same link `export --once` now takes 11 s and 1.9 MB, where plain GETs take 8 s and as much.
`submit` ends after 24 s and 6.2 MB, so it still sends some batches more than once.

**Cost.** A large call that meets two frozen nodes in a row leaves the second after 1 s, not 0.4.
