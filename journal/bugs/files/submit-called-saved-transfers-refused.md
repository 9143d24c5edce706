# `submit` printed 429, "Not saved", for saved transfers

**Found by** an independent tester (a model) of resends, with a pause of one node and then an outage of over two minutes.

**How it showed.** Of 1,934 lines with 429, 979 were saved and approved.

**Cause.** The client remembered that an attempt may have been saved, but applied that only to the status of a whole reply. A line's newest answer
also replaced an earlier 504. And if the last round met a dead node, the answers of all earlier rounds were dropped.

**Fix.** `AnswerLines` turns a line's 429 into 504 if any attempt, of this round or an earlier one, is in doubt. A round that fails leaves the settled lines as they are.

**Test.** `DoubtTest`. **Cost.** None.
