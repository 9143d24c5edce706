# A state, zone or currency under an unknown name was ignored

**Found by** independent reviewers (models) of the journal and the code, by reading. We showed each case with a test that failed.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `Durum=DECLINED` became a leg, `"para_birimi":"JPY"` was saved as euros, and `Saat Dilimi=Asia/Tokyo` left the time nine hours off | Only a column's name made it count | Under a name that says nothing, `Qualifier.shownBy` goes by the whole value. It uses the codes, zones and words that were known already |
| `settled=FALSO` and `exempt=ONWAAR` were read as true | All was true that was not known to be false | A word must be known to be true |
| `--keep-state 1`, meant for `status`, also kept the rows with `reversed=1` | A state was given for every column | `StateCodes` stops at a code that two columns hold, until it is given as `status=1` |
| `submit` dropped a CSV's `resend_key`, so a second payment passed for a resend | It was no column of such a file | It is one, and so is `resend_time` |
| `Asiakas,Tili` below a blank line was an account, if those above had no digits either | A blank line counted only beside a loss of digits | It also counts below rows that had none between them |

**Tests.** New cases in `QualifiedRowsTest`, `MeaningsTest` and `RecordsTest`, of which 15 failed before.

**Turned down.** Refusing every unknown column is the only whole cure, and would stop nearly every export and many callers. A word inside a longer value is no evidence, since a memo may say anything.

**Cost.** A memo that is only `refunded` needs `--ignore-column`. At first, [so did names and places](names-were-taken-for-currencies.md).
A resend of such a transfer that 0.2.0 took is looked up, and gets its row (`OldResendsTest`). Each value of an unknown field is now matched against a few patterns, which we did not time.

**What failed.** In history, we took any one word in small letters under an unknown name for a state. That refused `durum=reddedildi`, and the sound `kanal=mobil` with it.

**Still open.** A state is ignored if both its name and its value are unknown. A second header in unknown words, right below accounts with no digits, has the bytes of a row. Each has a test that is expected to fail.
