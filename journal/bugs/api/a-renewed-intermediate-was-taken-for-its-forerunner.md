# A renewed intermediate authority was taken for its forerunner

**Found by** an independent tester (a model) of the operator's tools, in our fix that sorts a node's chain.

**How it showed.** With the intermediate's old certificate before its new one, `certificates check` refused a chain that OpenSSL accepts, and five running nodes kept their old files.
If both have one key, the node showed the old one, and would have been cut off at its end.

**Cause.** The issuer was chosen by its name alone. The same mistake dated a node's end by any root of that name.

**Fix.** Of the chains whose signatures hold, the node shows one that is trusted, is valid already, and ends last. Java's path builder takes any valid chain, even one that ends tomorrow.

**What failed.** The first fix chose one issuer at a time. An independent tester (a model) of fixes to the log added a cross-signed twin that ended later, and that sound file was refused.

**Test.** `CredentialsTest.ofTwoIntermediatesOfOneNameTheSignerThatLastsIsShown`, which failed first, and `butNotOneThatLeadsToNoTrustedAuthority`.

**Cost.** A signature check for each candidate, which Java remembers.
