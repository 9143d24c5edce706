# The Java client hung on a URL with no port

**Found by** an independent tester (a model) of clients and connectors, on real nodes behind a proxy. With `http://127.0.0.1`, the first call failed after a minute and no other ever ended.
Other bad URLs did the same, and so did a content type with a leading space, and a path with a space over HTTP/1.1.

**Cause.** Vert.x threw on the lane's thread, which then lost count of its waiting calls. [An earlier fix](client-calls-that-never-ended.md) had listed what Vert.x refuses, and no such list is complete.

**Fix.** A URL has its scheme's port, and `ClientSettings` refuses one that names no node. Whatever opening a request throws counts as that node's failure.
Whatever writing it or reading its answer throws fails that call alone. The words for a call that cannot be written quote nothing, since it has a token.

**Tests.** `EndingTest`: `aUrlWithNoPortHasThatOfItsScheme`, `aUrlThatNamesNoNodeIsRefused` and `aCallThatCannotBeWrittenFailsAloneAndTheClientStillCloses`.

**What failed.** Catching alone left the next call hanging over HTTP/1.1: the throw jams that connection's queue of writes. Its channel is now closed.

**Cost.** None on a call that can be sent.
