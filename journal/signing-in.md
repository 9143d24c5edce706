# Signing in through OpenID Connect

## The problem

Each analyst needed a token from an admin, and kept it after leaving the team. A hub has a directory for that. Second approvals go by names, so whatever gives out names decides whether they mean anything.

## What a call is judged by

Only the last design was built.

| Design | Verdict |
| --- | --- |
| The provider's access token on every call | A signature check on the connection's thread, and keys to fetch. Many providers' access tokens are opaque. The ledger could not tell whether a change's token is in force, and nobody could revoke one |
| A cookie that the cluster signs | No revocation, a shared key to rotate, and a second kind of caller in every place that names one |
| The sign-in saves an ordinary token that expires | Chosen. Permits, revocation, expiry and the feed of changes work as they are, and a request's way has no new step |

The price is a commit for each sign-in, and that leaving a group takes effect only when the session ends.

## Where an attempt is remembered

In one node's memory it would be lost with that node, and need a sticky load balancer. In the log, strangers could write there. So the client holds the future token, and state, nonce and PKCE verifier are hashes of it.
Any node can finish, and a resend finds the session by that token, although the code works only once.

## Where the settings live

A file on each node could differ between nodes, and whoever edits it could make herself an admin unseen. As an event, a change is listed, and needs a second name like a new admin's token. The cost is a client secret in backups, so public clients work too.

## One person, two names

| Way to two names | Closed by |
| --- | --- |
| Renaming oneself at the provider between asking and approving | The ledger binds a name to the subject at its first sign-in |
| A token `ana` beside the session `ana@hub.example` | A session pairs with a token only if that has another known person's name |
| Pointing the cluster at one's own provider | The second approval of that change |

Treating a sign-out as a revocation would have ended the person's waiting requests, so that a colleague could not approve them at the same desk or the next morning. It is an event of its own.

## The library

Nimbus' SDK builds the requests and checks the ID token. `vertx-auth-oauth2` would have run on the threads that read transfers. Requests go through the JDK's client, since the SDK's sender limits each read and not the whole answer.
Keys are not cached: one more request for each sign-in is nothing, and a cache needs rules for rotation and withdrawal.

The tests use NAV's mock-oauth2-server. One sign-in by the command was also tried against Keycloak 26.7.3, with a certificate of its own, a client secret, and groups only in the UserInfo.
