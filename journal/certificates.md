# New certificates without a restart

## The problem

A trial of operations moved a cluster to a company's authority. It took two rounds of restarts, `nodes add` then failed for want of the authority's key, and a removed node stayed trusted,
since it was shut out by its whole subject and that now had an `O=`. Reading the code showed a worse hole: every certificate of that authority, a laptop's too, was a peer's.

## What we chose

A node reads its three files every second, and takes them only as a set that passes what its peers and clients would check: name, key, dates, uses, host and chain. New connections get the new set, and open ones stay.

| Option | Why not |
| --- | --- |
| A signal or a call that reloads | Tools that renew certificates only write files, and a forgotten signal shows on the day that the old one ends |
| Reloading inside a key manager | It would take a new certificate beside the old key while the two are being copied, and could not say why it is unfit |
| Telling a peer by its host | Hosts repeat, and a removed node's host may serve its replacement. So `CN=node-I` is required |
| A new authority key at each renewal | Every bank would need the new file first. The authority's certificate is made again with the same key and name |
| Leaving open connections alone always | They last for months, so withdrawing a leaked authority would shut nobody out |

The cost: a cluster that already uses other names, which no manual offered, does not start until it has new certificates. The message says which.

**What we missed.** We let any EC key pass. A tester used P-521, which Java and clients take and the nodes' own TLS library does not. Open connections hid that until the next restart, after which the node stayed away.
Only the kinds of key that were tried pass now.

## Tests

`CredentialsTest` has each way to be unfit, and a certificate cut at every seventh byte. `CertificatesIT` renews, moves to an RSA authority with an intermediate, and adds a node, under load and with the same five processes.
`TlsTest` turns away a removed node and a laptop of that authority. We have not counted the timeouts of the last step at a high rate.
