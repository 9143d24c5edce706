# One silent connection stopped the archive

**Found by** a reviewer (a model) of the S3 client's documents. An independent tester (a model) then showed it: for 90 s nothing was archived or said, and no second archiver could take over.

**Cause.** The socket's timeout covers reads. An upload that is larger than the socket's buffer blocks in its write, on the loop that also gives the warnings.

**Fix.** Each upload has a deadline of 11 s, and a second more for each 64 KiB. One fixed time would either wait minutes for a small block, or never let a part of 8 MiB through a slow line.

The same review had further leads, which are mended with it:

| Lead | Now |
| --- | --- |
| Expired keys were retried like an outage, so no supervisor restarted the archiver | It exits with 1. A profile's keys are read again when its file changes |
| A profile with a role failed for want of a module | It is refused, with the `credential_process` that serves. We ship no further module |
| A 409 was taken for a lost race | It is retried |
| Nothing showed that a store honours conditions | An archiver tries both on its lock |
| Fourteen tries at a store that refuses connections could end after 36 s | Nineteen take a minute at the least |

An ousted archiver can still write an older label. That only lowers how far the files are known to reach.

**Test.** `S3ShelfIT` has the silent upload and the refused keys. The profile, the 409 and a store without conditions have no test, and only SeaweedFS was tried.
