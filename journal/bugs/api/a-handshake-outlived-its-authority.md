# A handshake outlived its authority

**Found by** a review of `MutualTls`.

**How it showed.** Only in a test. A node was told to trust an authority no more while a peer with one of its certificates was shaking hands. That peer was let in, and stayed.

**Cause.** A handshake keeps the authorities that it began with, and new ones were applied only to connections whose handshake had ended. The holder of a leaked key could have kept one half open at all times.

**Fix.** If the authorities have changed since a handshake began, its end checks the peer against the new ones.

**Test.** `MutualTlsTest`.
