# Rehearsing the bad second

## The problem

Java's optimising compiler leaves out each branch that it has never seen taken, and puts a trap there. A cluster's first timeout, refusal or resend [made every node throw away about 45 of its hottest methods](what-one-machine-waits-for.md#the-fall-is-a-cliff-and-feeds-itself) at once.
At full size that [shed load for 42 s](a-flight-record.md#the-third-question).

The rehearsal now has stalls of the checks, a front loop, the log and the writers, an election, a flood and resends. Its nodes talk over real sockets, and one is fed by the other.
