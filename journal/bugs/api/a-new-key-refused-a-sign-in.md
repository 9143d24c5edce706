# A sign-in got 401 if the provider began a new key at that moment

**Found by** an independent tester (a model) of the clients, on real nodes. 0.2.0 does not have it.

**How it showed.** A provider made a new key as it answered the code. The sign-in got 401, three times of three.

**Cause.** An earlier fix fetches the keys before the code is used, so that a failure to fetch them loses no code. Nothing fetched them again.

**Fix.** If no key verifies a token, the keys are fetched once more, within the same deadline.

**Cost.** One more request to the provider for a token with a bad signature.

**Test.** `SignInTest.soDoesOneThatTheProviderBeginsAsItAnswersTheCode`.
