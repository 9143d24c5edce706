# A trip through the log

## The problem

At full size each of a transfer's three trips through the log took 15 ms, over a network whose least round trip is 2. [The questions for many machines](a-flight-record.md) include where that goes.
