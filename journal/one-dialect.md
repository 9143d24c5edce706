# `import` settles one dialect, prints it and stores it

**Problem.** A file's name in the cluster was a hash of its bytes and of what that release had guessed about them. To know a file again, each release had to
[re-enact the guesses of all before it](bugs/files/import-and-how-earlier-releases-learnt.md). The user never saw a guess. And [states, zones and currencies](bugs/files/columns-that-change-a-rows-meaning.md)
were about to add five options, each of which would have made a known file a new one.

| Option | Verdict |
| --- | --- |
| Add the options to the hash | Not built. A user who follows a refusal's advice gets a new file, which brings back history that a retention has forgotten |
| Name a file by its bytes, with one list of saved chunks | Not built. A chunk counts as saved although some of its rows were refused, so the added option would load nothing |
| Name it by its bytes, and store each dialect with its own chunks | Chosen, in "import: settle one dialect for a file, print it and store it" |

`DialectSurvey` settles the dialect before any row is saved, and the code that reads cells only applies it. A later run reads the stored dialect back.
If the user adds an option, the file is read in both dialects in step, which shows exactly which rows the first run sent. The guesses of the three earlier releases moved to `tools/legacy`.

The dialect was first printed on standard output. That broke the rule of one line there for each file, so it went to standard error.

**Tests.** `StoredDialectTest` and `OtherReadingTest`.

## Cost

Wall time of the whole command, with new rows in each run. Two clusters of five nodes shared six cores with the command, and the builds took turns.
The machine was busy with other work (a load average of 56 to 97 on 32 cores), so only the pairs compare.

| Rows of history | `842b30a7`, s | With the dialect, s |
| --- | --- | --- |
| 1,000 | 3.9, 3.0, 2.6, 3.5 | 4.3, 3.0, 3.5, 4.6 |
| 1,000,000 | 17.2, 16.4, 13.7, 17.8 | 18.9, 16.4, 17.1, 16.2 |

The large import's medians are 16.8 and 16.7 s. The small one's are 3.2 and 3.9 s, and it was never faster. In a log of loaded classes, 2.4 s of a run of 3.1 s passed
before the file's header was read. We found no single cause in the rest, and left it.

Two AMLSim sets (117,805 and 120,558 transfers) and FinBench (37,861 transfers, with its accounts, owners and devices) load with the same counts in both builds, and no refusal.
363 transfers read back from both clusters were equal.
