# A cached list could be begun between two steps

When history comes beside the log, a node hears only of the rows that touch its own shards. Its cached lists must then go. The writer dropped them in one call, and passed the notice on in the next, and each call took the lock by itself.

In between, the keeper could begin a list at the notice before. That list then followed a notice that lacked its edges. If no such notice came after it, the list stayed short, and a search could miss a ring.

It was found by reading the two calls, and was never released. No test showed it: the simulator runs a task to its end, and the gap is some nanoseconds wide.

The notice now says that it lacks legs, and the lists are dropped under the same hold of the lock. There is no call that drops them alone.
