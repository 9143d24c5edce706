# A token in an envelope was taken for a message

**Found by** a reviewer (a model) of the fix for [a message in CDATA](a-message-in-cdata-vanished.md).

**How it showed.** In a test, a clearing file with a SAML assertion in Base64 got a further line with status 400. 0.2.0 gave none.

**Cause.** `MessageAsText` went by the first characters of the Base64. So all XML with a declaration counted, while a message that began otherwise did not.

**Fix.** It decodes up to 64 Ki characters, and looks there for a message's tags, also in UTF-16, escaped, or encoded again. XML that is longer still counts unseen.

**Tests.** `aTokenIsNoMessage` and `soIsOneInBase64HoweverItStarts` in `ClearingFilesTest` failed before. `soIsOneThatIsWrappedTwice` guards what the old rule caught.

**Cost.** An envelope's signatures and certificates are decoded, which we did not time. A signature that encloses a copy of its message now gets that line.
