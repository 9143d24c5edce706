# A packed message vanished

**Found by** a developer (a model), by reading the fix for [a message in CDATA](a-message-in-cdata-vanished.md).

**How it showed.** In a unit test, an envelope held a plain pacs.008 and a gzipped one in Base64. The packed one got no line.

**Cause.** `MessageAsText` knew only how XML starts in Base64.

**Fix.** It also knows the first ten bytes of gzip and zip. Such an element gets a line with status 400. Neither is unpacked.

**Turned down.** Looking only for `H4sI`, gzip's first three bytes. One signature in 16 million starts so, which is one in ten minutes at 30,000 a second.

**Test.** `ClearingFilesTest.soIsOneThatIsPacked`, which failed before.

**Cost.** A packed attachment in the envelope gets that line too, unlike one inside a pacs.008. So does a signature that starts like gzip, as about one in 2^41 does.

## Other packing, and encryption

zlib and bare deflate have no telling header, so their start is inflated, to eight times its length at most, and searched for a message's tags. XML Encryption's `EncryptedData` counts too, except in a token of SAML or WS-Security.
`soIsOneThatIsDeflated` and `soIsOneUnderXmlEncryption` failed before.

**What failed.** For bare encrypted bytes and other packers, we counted any opaque Base64 of over 600 bytes. That named the encrypted message, but also a plain RSA certificate of 771 bytes, which signed envelopes carry.
`soIsOneThatIsEncrypted` is expected to fail.

**Two holes in that fix,** from an independent tester (a model) of it. Decoding stopped at the first `-` or `_` of a URL's Base64, and every namespace of OASIS passed for a token's. Both are mended
(`soIsOneInTheBase64OfUrls`, `soIsOneUnderXmlEncryption`). Base64 that is split among elements still gets no line, nor do some further wrappings.
