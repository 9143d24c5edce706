# A renewed intermediate authority was taken for its forerunner

**Found by** an independent tester (a model) of the operator's tools, in our fix that sorts a node's chain.

**How it showed.** With the intermediate's old certificate before its new one, `certificates check` refused a chain that OpenSSL accepts, and five running nodes kept their old files.
If both have one key, the node showed the old one, and would have been cut off at its end.

**Cause.** The issuer was chosen by its name alone. The same mistake dated a node's end by any root of that name.

**Fix.** One method chooses both: a certificate that has really signed, is valid already, and ends last.

**Test.** `CredentialsTest.ofTwoIntermediatesOfOneNameTheSignerThatLastsIsShown`, which failed first.

**Cost.** A signature check for each candidate, which Java remembers.
