# A console's tests failed on a port that browsers refuse

**Found by** a run of `FollowUpsIT`, in which every test waited a minute for its first page. Its screenshot said `ERR_UNSAFE_PORT`.

**Cause.** The tests' clusters draw their first port from 600, and one of those was 10080, which Chromium never calls. With about 17 classes in a browser, that could fail one run of all tests in 35.

**Fix.** `FreePorts` begins at 10100. No test shows it.
