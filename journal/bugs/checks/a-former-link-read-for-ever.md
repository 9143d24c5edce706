# Every payment to the partner of a mule's former account timed out

**Found by** an independent tester (a model) of the checks' answers. SUPPLIER once had a mule's customer, and SHOP had paid it 20,000 times. 60 of 60 payments to SHOP timed out on an idle cluster.

**Cause.** The filter may say yes wrongly, and did for SUPPLIER. The search refuted that after one lead, but leads are transfers, so it read the other 19,999 too.

**Fix.** A search tells its next probe the keys of the neighbours that it has tried, and the shard leaves out their transfers. That covers any neighbour that fails, whatever the reason.
A key is left out only once every name that the filter has under it was tried, so a collision still hides nothing. For the same reason, a key that a flagged hub's sketch lets through was never left out, which [showed later](one-far-end-was-judged-for-each-edge.md).
Dropping accounts whose row names another customer would have cured this case alone, and not a removed identifier.

**Test.** `MuleCheckTest.manyTransfersWithOneWhoOnceHadAMulesCustomerAreRefutedTogether`. On real nodes all 60 were approved.

**Cost.** A later probe carries up to 1,024 keys. A first one carries none.
