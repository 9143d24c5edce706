# Format 7: a register

The next release brings one format for all that it changes. It is not pinned yet.
Until `upgrade --finish`, the cluster runs in format 6 beside nodes of 0.4.0, and each item below must be blank or unused.

## What it holds

| Addition | For | What keeps it out of format 6 |
| --- | --- | --- |
