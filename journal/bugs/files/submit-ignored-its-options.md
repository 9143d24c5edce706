# `submit` ignored its options for NDJSON and XML

**Found by** an independent tester (a model) of clients. With `--decimal-mark comma` and `--column time=booked`, an NDJSON file's `3.000` was saved as 3.00 with a stamped time, and the exit status was 0.

**Cause.** Only the CSV reader looks at the options. Lines of NDJSON go to the node as they are.

**Fix.** `submit` refuses the options for any other file, before it sends anything.

**Test.** `TransferReaderTest.refusesOptionsThatItWouldIgnore`.

**Cost.** A script that gives the same options for all its files must leave them out for these.
