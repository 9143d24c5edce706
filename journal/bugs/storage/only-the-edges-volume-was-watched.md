# Only the edges' volume was watched, so a damaged node never healed

**Found by** an independent tester (a model) of disks and recovery, on real processes.

**How it showed.** A node's `facts/` took 32 MiB of its own volume of 48 MiB, and one bit of its checkpoint was wrong. It set its files aside, fetched, and ended with
"No space left on device", at 3 starts of 3.

**Cause.** All judgements of room used one figure, that of the volume of `edges/`. So a filling volume of the facts or the log could not cause a refusal or a warning either.
And the last damaged log stayed, whatever room its replacement needed.

**Fix.**
- `FreeSpace` keeps a reserve and a forecast for each of the three volumes. The status has the least room and the fewest hours.
- `AsideWatch` compares what is set aside on a volume with the room on that volume.
- While those files leave a volume nearly full, the node asks for no page of a shard.
- A member deletes its damaged logs when their volume is nearly full and the log has a leader.

| Option | Why not |
| --- | --- |
| One figure, the least of the three | A small volume for the log would have to hold the reserve for merging edges. It would hide a larger one that fills faster, and have files deleted where that frees nothing for it |
| Judge each volume, and no more | Tried. The tester's script still failed at 3 starts of 3: the fetch filled the volume before the others had vouched for 3 s |
| Vouch for less than 3 s | Still a race, and a cause that strikes several copies needs that time to show |

**Tests.** In the simulator's `BadDisksTest`, `aFullVolumeOfTheFactsOrOfTheLogRefusesToo` and `aNodeFetchesNothingWhileWhatItSetAsideIsInTheWay`. Also `AsideWatchTest` and `DamagedLogsTest`.
Each failed with its part of the fix taken out. On real processes the tester's node now heals at its first start. With `facts/` and `log/` on volumes of 400 MiB, filling either gave
a warning and 429, and freeing it gave 200. A damaged log of 300 MiB there was deleted a second after it was set aside.

**Cost.** Two more looks at free space every 250 ms, and one every 50 ms on a member of the log, none on a transfer's way. A node that is that short of room starts to fetch 3 s later, and
waits for as long as some shard has no other copy. A volume of the facts or the log with 256 MiB free or less now makes its node refuse. No format or message changed.

**Not tried.** A volume with no byte free at the start. The node must open its stores before it can hear the others, so it should stop until somebody frees a little.
