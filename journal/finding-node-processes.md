# Knowing which process is a node

## The problem

`status` must give a node's pid even when the node is frozen, and `down` must never signal a stranger that has inherited
the pid of a dead node.

## Options

Asking the node fails when it is frozen. A pid file alone goes stale. A pid with its start time depends on the wall clock,
and a dead process that nobody has collected still matches it. None of these was built.

Instead the node holds a lock on its pid file. The kernel keeps it through a freeze and drops it at death. Readers test the
lock by taking it for a moment, which could make a starting node believe that it has a twin, so there are two locked bytes:
one excludes a twin, and the other, taken after the pid is written, is the one that readers test.

## Keeping `status` within two seconds

It waits 0.7 s for silent nodes, so its own start must be short. It uses the JDK's HTTP connection, not the client, and an
archive of loaded classes that `up` leaves behind. On a machine with a load average of 80, three runs took 1.43 to 1.67 s
without the archive and 0.98 to 1.40 s with it. The argument parser's classes are too old a format to be archived.

The nodes were first asked on virtual threads. With one node frozen and a load average of 90, `status` then took 2.1 to
2.4 s. An exiting JVM waits up to 300 ms for threads in native code, and the virtual threads' poller is always there. Plain
threads, and a wait of 0.7 s in place of 0.8, gave 1.8 to 1.9 s.
