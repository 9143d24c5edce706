# A message in pieces, or in a header, got no line

**Found by** an independent tester (a model) of the connectors, on real nodes. We had [noted it as a cost](one-rule-for-envelopes.md), and left it out of the known issues.

**How it showed.** A pacs.008 in Base64, in `<Line>` elements of 76 characters or within `<FileHdr>`, got no line. `submit` exited with 0.

**Cause.** Each element's text was weighed alone, and none in a header.

**Fix.** A header is like the rest of the envelope, but for what its names call a token, certificate or signature. Neighbouring elements of one name, digits apart, are weighed together if each has 40 characters or more.

**Turned down.** Adding up all of an envelope's text, since a plain header of many short fields would get a line. Decoding Base64 again, which misses whatever is packed.

**Tests.** `ClearingFilesTest.soIsOneThatIsCutIntoPieces` and `onlySignaturesAndAHeadersCredentialsMayHoldMore`.

**Cost.** A long token under an unknown name in a header now gets a line with 400, beside the payment's own. Pieces of under 40 characters have the bytes of a list of ids, and get none. Nor does a message that is named as a token. Neither is ever approved.
