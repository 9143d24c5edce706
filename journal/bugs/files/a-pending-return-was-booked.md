# A return that was only pending undid its payment

**Found by** an independent tester (a model) of the clients.

**How it showed.** A return with `"status":"pending"`, `"status":"requested"` or `"is_settled":false` got 200, and was booked for good. A ring through that payment was then approved.

**Cause.** An outcome's other fields were judged like those of a live payment, which may be on its way.

**Fix.** No outcome takes a state that is on its way. A settlement or return is also judged like history, since its money must have moved. A rejection is not, since `"is_settled":false` is the natural thing to say of it.

**Test.** `FollowUpsIT.anOutcomeThatIsYetToHappenIsNotBooked`, which failed before.

**Cost.** `"status":"accepted"` gets 400 too, as it does in history. The sender leaves the field out.
