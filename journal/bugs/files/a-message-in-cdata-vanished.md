# A message in CDATA vanished

**Found by** an independent tester (a model) of clients and connectors, who saw it once.

**How it showed.** A clearing file held two plain pacs.008s and one in CDATA. `submit` gave that one no line, and exited with 0.

**Cause.** The readers passed over all text of an envelope.

**Fix.** `MessageAsText` looks there for the start tag of a group header or a transaction, and for the start of XML in Base64. Such an element is answered like any other message that is not read, with a line of status 400. Documents of outcomes share that code.
The message is not read, since it may be only a quoted copy.

**Test.** `ClearingFilesTest.soIsOneThatTheEnvelopeHoldsAsText`, which fails without the fix.

**Cost.** An envelope that also carries a copy of its message as text now gets that line too. It missed [packed and encrypted messages](a-packed-message-vanished.md).
