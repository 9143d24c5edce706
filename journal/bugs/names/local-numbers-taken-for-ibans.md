# One local number in 97 was taken for an IBAN

**Found by** an independent tester (a model) of files. Two banks numbered 970 savings accounts alike, as `SB` and 13 digits. Ten pairs became one account each, and an innocent payee was held as a mule.
A chain into `MM…` raised `high_risk_flow`, though Myanmar has no IBANs.

**Cause.** Any country's code, 15 to 34 characters and the check digits made an IBAN, which then lost its bank. For a country, five characters were enough.

**Fix.** `Iban` demands the country's own length, from the registry's copy in Apache Commons Validator. iban4j 3.2.11 was compared: it lacks nine of those countries, Yemen among them, and has six others.
Iran and 21 other countries issue IBANs that are not registered, and several are listed as high-risk, so their lengths are added. Those were written from memory, and six of them agree with iban4j.

The accounts that were stored without their bank were the hard part. With the new rule alone, each would have lost its flags and transfers at the upgrade.

| Option | Why not |
| --- | --- |
| Rename them at the upgrade | Nothing stored tells the bank |
| Old clusters keep the old rule | They would go on merging, and the upgrade from 0.1.0 would merge for good |
| A list of such names, made at the upgrade | It needs a search of all transfers, and a place in the ledger and in backups |
| **Look the name up when it comes** | Chosen: `FormerNames` takes the bare number if only that is known |

**Test.** `IbanTest`, `NamesTest.theUpgradeFromTheFirstReleaseJoinsNoLocalNumbers`, and `FormerNamesTest`.

**Cost.** On a cluster that is upgraded or restored, a request with such a number waits for two reads. New clusters have a setting that spares them.
The mule filter left out a row whose country was its IBAN's, so its format rises, and each node builds it anew once.

**Still open.** A number that is stored without its bank stays one account for all banks. `FormerNamesTest` has that as an expected failure.
