# An ID token for another client, or for nobody, signed in

**Found by** a reviewer (a model) of what the code assumes of its libraries, and an independent tester (a model) of the controls.

**How it showed.** A token whose `azp` named another client opened a session. So did one with an empty `sub`, by which people are told apart.
One 503 from the provider's keys lost a sign-in: the client resent the used code, and showed only `invalid_grant`. A client that must post its secret could not sign in if the provider also listed Basic.
EdDSA and Entra ID's reference to over 200 groups were refused with misleading causes.

**Cause.** Nimbus leaves `azp` and the content of `sub` to its caller. Keys and UserInfo were fetched after the code was used, and their failures asked for a resend. The listed methods are the provider's, not the client's.

**Fix.** `IdTokenCheck` tests both claims. The keys are fetched before the code is used, and a failure of the UserInfo gets 401 with its cause. After `invalid_client`, the secret is posted if the provider lists that too. The two refusals name their causes.

**Tests.** `SignInTest`: three more rows of `theClaimsGiveNameAndRole`, and five tests through `ProviderFront`. No real provider was tried.

**What failed.** The first tests of `azp` typed it into the mock provider's form, and still got 200 with the fix. They now sign their own tokens.

**Cost.** A made-up code costs the provider a request for its keys too. A token with several audiences and no `azp` is refused.

**Still open.** EdDSA, a signed UserInfo and groups from another service are not supported. If the provider's answer to the code is lost, or the session cannot be saved, the resend still gets `invalid_grant`.
