# A restore brought back revoked tokens, and did not say so

**Found by** a model that read the journal and the manual for what they admit. It was not run.

**Cause.** A backup holds the tokens of its moment, and cannot know of later revocations. All of them must work in the new cluster, or no bank could reach it.

**Fix.** `up --restore` and `init --restore` list every token that works again, the old admin token included, and say to revoke those that must not.

**Test.** `RetentionIT`. **Cost.** None.
