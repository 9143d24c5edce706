# Codes wait their turn

**Problem.** Only the provider can tell a made-up code, so a node bounds its tries. It refused whoever came once the places were taken, so eight codes a second [kept everyone behind one proxy out](bugs/api/made-up-codes-kept-people-out.md).

**Choice.** Two things, each of use by itself:

| Change | What it gains |
| --- | --- |
| Tries wait in `Tries`, and addresses take turns | A flood needs over 500 codes under way, not 8, to get anyone refused. Below that she waits up to 8 s |
| A sign-in leaves a sealed cookie, which leads to a queue of its own | No stranger's flood touches a browser that has signed in before |

The provider gets at most 64 made-up codes a second from a node's strangers. It got up to 128 before, and 8 from one address. These figures follow from the constants, and were not measured.

| Other design, none of them built | Why not |
| --- | --- |
| No bound | The provider would get the whole flood under our client's name, and each try costs the node a thread and a handshake |
| The hybrid flow, whose ID token vouches for the code | It would be a full cure, but each provider must support it and have it switched on |
| A proof of work | A graphics card outbids a browser |

**What stays.** A flood of over 500 codes at once can keep out a browser's first sign-in, from its own address or from as many others.

## EdDSA

Nimbus selects no Edwards key without a further library, so these tokens had a path of their own, which checked only the signature. `EdDsa` now gives the same processor its keys and a verifier.
So `typ`, `crit` and the key's `use` are checked as for RSA. We expected Nimbus's matcher to hold `Ed448` to its curve too. The new test showed that it does not, so we do.
