# Hardened hosts

A node could not start where the temporary folder is `noexec`, or where its settings are read-only. It missed a host that had moved for 30 s, and dialled only a name's first address.

## Native code

Six libraries unpack their native code into the temporary folder.

| Option | Outcome |
| --- | --- |
| Point each at the data folder | Not built. Data volumes are often `noexec` too, and commands have no data folder |
| Unpack at build time, into `lib/native`, and put that on the library path | Chosen. Nothing is written at a start. Without that path each library falls back to unpacking, so the jars work alone as before |

## Read-only settings

A node wrote two things among its settings. Its pid file now goes to the data folder if it must. The other is harder: it deletes its founding marker, so that an empty disk never again passes for a new node.
A marker that stays would let three emptied members go on with the two others' logs, where the log should stop.

| Option | Outcome |
| --- | --- |
| Note in the data folder that the marker is spent | The note is lost with the disk, which is the very case |
| Refuse to start again until the marker is removed | A crash would become an outage |
| A flag for the first start | It stays in a unit or a pod's description just as the marker does |
| A marker that cannot be deleted lapses a day after `init` | Chosen. The time is in the file, since a mounted secret gets a new date at each start |

[That was replaced](founding-once.md). On its first day a cluster with read-only markers does not notice the loss of three disks or more. The node's log asks for the marker's removal once the log has begun.

## Addresses

The JVM now keeps an answer for 1 s. With 0 it would keep no stale address either, and a lost name server would stop the commands. `Addresses` asks every 250 ms while a host is being dialled, so a dialler has the new address within 1.25 s and one look-up.

Each dialler has a `Destination`, which keeps to an address until it fails. One choice for each host would let a dead node move its neighbours on the same host off a good address.
`status` uses the JDK's plain connection, which has no such hook, so `EveryAddress` probes all addresses at once.

## The units

`systemd-analyze security --offline` rated both 8.5, and now rates them 1.7. No systemd ran them.
