# Sign-in could not use EdDSA, a signed UserInfo or over 200 groups

**Found by** a reviewer (a model) of the use of libraries, by reading.

**How it showed.** Such a sign-in got 401 or 403, with the cause.

| Cause | Fix |
| --- | --- |
| Nimbus's validator selects no Edwards key | `ProviderKeys` has the JDK check those signatures, on both curves. Nimbus still checks the claims, and all other signatures |
| The UserInfo was always read as JSON | A signed one is held to the provider's keys, its issuer and our client id |
| Entra ID sends an address in place of over 200 groups | The node asks Microsoft Graph at the UserInfo's host. The address in the claim is never called, so the access token goes to no new host |

**Cost.** A provider's answer may have 512 KiB instead of 256, which holds 11,000 groups.

**Tests.** In `SignInTest`: `anIdTokenMayBeSignedWithEdDsa`, `theUserInfoMayBeSigned` and `tooManyGroupsAreFetchedFromTheUserInfosHostAndNotFromTheOneInTheClaim`. All use a mock of our own. Nothing was run against Entra ID.
