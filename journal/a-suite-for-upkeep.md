# A fault suite for single files and an operator's work

**Problem.** `promises/run long` held all its checks of safety at `fd837d6`, in which testers then lost data in several ways. Its faults take whole disks, and it never restores, changes members or forgets under load.

| Option | For | Against |
| --- | --- | --- |
| Add the faults to `long` | One record, one judge | The judge knows no retention, and the recorder no change of members. Results of `long` would no longer compare with earlier ones |
| Teach both | Decisions are judged through everything | A second model of forgetting, in Python |
| A second suite: the judge for bad files, and a plain list of rows for the rest | Each story is a few lines | It judges no ring under a retention. The simulator does |

The last was chosen. Each story ran once against each release, on six cores of a machine at a load of 60 to 170.

| Story | `fd837d6` | With the fixes |
| --- | --- | --- |
| Backup under a retention | The restore ends with status 1 | Holds |
| Rebuild under a retention | Healthy nodes end | Holds |
| A late retention | Stands above its correction | Holds |
| A flapping clock | 834 acknowledged transfers are gone | Holds |
| A hung disk | Still ready after 150 s | Holds |
| Former members | A node stops answering | Holds |
| Removing all five members | Had not ended after 300 s | Holds |
| 28 faults of one part, and two of three nodes | Not run to its end | Holds |

**What was wrong in the suite itself.**

- It listed the three nodes that start without their facts as down. They run, and rightly saved transfers, so "saved needs three nodes" failed.
- It expected a hung node to be unready as soon as the others had given it up. One that has just restarted counts its two minutes from its start, and the others from its last checkpoint.
- The former members first left one after the other, and `fd837d6` passed. Two of them must remember the same seats, so they now leave together.
- It kept the volume that is away inside the node's folder, where `fd837d6` deleted it.
