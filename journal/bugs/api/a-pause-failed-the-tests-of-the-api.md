# A node's pause failed the tests of the API and the console

**Found by** a developer (a model), who froze one to five nodes every few seconds while these tests ran, mostly for 0.2 to 0.5 s and sometimes for up to 3 s.

**How it showed.** 15 of 68 tests in four classes failed, among them the set-up of `ConsoleFaultsIT.theTimedOutLegsOfARingWaitForItsCaseAndAreResolvedWithIt`.

**Cause.** The fault was the tests'. A node that has paused answers 429 or 503, as it should, and they took the first answer.
The set-up read the queue of timeouts just after a stall of its own, and got 503. It also froze nodes beside a sender that could spend its 1,000 requests on refusals, and looked for its ring among only the first 200 timeouts. Those two were read, and not seen.

**Fix.**

- A `Caller` of real nodes sends again after 429, 503, 504 and a transfer's 202. After a timeout it waits until no check is owed. `once()` takes the first answer, for tests of refusals.
- `Browser` sends the page's refused calls again, unless a test asks to see them. It takes the banner out of the page's flow, since that moved buttons, and presses no disabled button.
- `Patience.staged` prepares again under new names what a pause has spoilt: legs that must be approved, legs that must time out, a full request, a token that lasts 3 s. The assertions run once, on the last.
- The stall sends one request, after the majority is lost.

**Cost.** A passing refusal with no cause no longer fails these tests. The simulator's `CalmIsPrompt` and the promise check look for those.

**A wrong guess.** Timeouts seemed the larger danger. On a build that timed out every transfer, 176 of 177 mended tests passed, and the other one needs approved legs.

**Test.** The classes themselves, under the same pauses.
