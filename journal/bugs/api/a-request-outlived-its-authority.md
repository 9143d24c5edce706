# A request outlived the sign-in or token that it rested on

**Found by** an independent tester (a model) of the controls.

**How it showed.** A revoked sign-in's requests were approved after a restore. A person approved her own release after the provider's client id had changed. A token that was "revoked already" worked after its approval.

**Cause.** Only the revocation of the asking token ended a request. A restore and a new provider dropped sessions without one, and a revocation looked only among the tokens in force.

**Fix.** A sign-in's request rests on the provider as it was set then (`Approvals.isOrphan`). From format 5 on, the ledger ends such a request once that is changed or switched off. Before that, nodes refuse its approval.
A revocation also ends the request for that token, or gets 409 under format 4, and ends the requests of a session that is over.

**Tests.** `SessionsTest.aSessionsRequestEndsWithItsProvider` and `aSessionsRequestEndsWithARestore`; `TwoNamesIT.aTokenThatIsRevokedWhileItWaitsNeverWorks`. The refusals under format 4 and the revocation of an ended session have none.

**Cost.** After any change of the provider, people must ask anew.

**Still open.** `token rotate` ends no request of the old `admin.token`, which the ledger does not know.
