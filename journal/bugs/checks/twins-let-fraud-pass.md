# A payment that was stored twice let fraud pass

**Found by** an independent tester (a model) of the checks, on five and seven nodes. The known issues said that sums count such money once.

**How it showed.** Payments were in a history with no `bank`, and were also sent live. Funnels, gatherings and large rings turned weak, and 33 receipts counted as 66 parts, which raised no alert. By reading, the tester also saw that the imported copy of a returned payment still made rings strong.

**Cause.** Twins were dropped only among transfers that had been read. Other counts and sums used bare edges. The oracle had the same gaps, so it agreed.

**Fix.** [Every count reads the edges that may be twins](../../counting-twins-once.md), if its result hangs on them. The oracle counts payments throughout.

**Tests.** `agreesOnStrengthWherePaymentsAreAlsoImported` in `AgreementTest`, `HeadStartTest` and `MuleOracleTest`, `PassAgreementTest.countsTwinsAsTheOracleDoes`, and two stories in `StrongFindingsTest`.

On seven real nodes the tester's script now stops all 12. We also sent 1,400 random payments of which 70 percent were in a history with no bank, and 86 were returned. Beside them went the same payments stored once. All 434 decisions that both worlds made agreed, and `audit` found all 740 alerts proved.

**Left.** A trace still follows the imported copy of a returned payment.
