# Encrypted backups and archives

`zcat` on a backup showed customers' addresses, and the off-site archiver held the admin's token. Only the chosen design was built. The others were weighed on paper.

## The cipher

Tink's streaming AES-256-GCM serves for everything. It derives a key for each file or block, so an archive's million blocks a day cannot repeat a nonce. That costs about 85 bytes a block.
Each shard is bound to its backup's id and its name, and each block to its file's name, so none can stand in for another. A shard therefore needs no SHA-256 any more.

A block still has a plain checksum around it. Without that, a torn end and a missing key would look alike, and an archiver with the wrong key would cut sound blocks off.

## Who makes the key

A cluster's folder has many copies, and the danger is two keys, of which the operator keeps one.

| Option | Outcome |
| --- | --- |
| Whichever command finds none makes one | The archiver's host would make its own, and nobody would see it |
| In `cluster.json` | Every node's host would have it, and a restore would need that file |
| `up`, `init` and `upgrade --finish` make it, and the ledger holds its id | Chosen. The first id in the ledger wins, so a second `--finish` from another copy makes no key |

Until `--finish`, backups and archives stay as 0.3.0 writes them, since the cluster may still go back to it.

An archiver whose folder lacks the cluster's key could stop, or go on as it was. It goes on and warns each minute: a stopped archive is outrun within hours, and loses what no key brings back. A new archive is refused.
When the key arrives, the label notes the last plain entry. No plain block counts beyond it, so none can be slipped in.

## What it does not prove

- An archive that was set back as a whole, label and all, is a sound shorter one. So is one that lost the blocks of its last second, which the label had not yet vouched for.
- A plain backup or archive can be forged, and must still restore. The restore says that it is plain.
- The archiver holds the secret key, and sees the log. A public key would keep only old backups from a thief on its host, and would let anyone write a backup that passes.
