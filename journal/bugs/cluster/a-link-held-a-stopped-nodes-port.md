# A link held a stopped node's port

**Found by** the developer (a model) who mended [links that connected to themselves](a-link-connected-to-itself.md), as what that left.

**Cause.** A connection may draw any port from 32768 to 60999, and so that of a stopped node on the same machine. Linux lets the node listen there only if both sockets have `SO_REUSEADDR`, and the links' had not.

**Fix.** The links of the log and of the mesh set it.

**Left.** Another program's connection can still hold such a port. The default ports lie below that range.

**Test.** `LinkTest.aMemberCanListenOnAPortThatALinkHasDrawn`.
