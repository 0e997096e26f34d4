# A refused `nc` consumed the input of its fallback

**Found by** the independent, model-run test of the connectors.

**Symptom.** In `{ vantage nc store.a || vantage nc store.b; } < request`, the second service got a part of the request and a clean end.

**Cause.** `nc` reads its input before the accept, so that it leaves with the open.

**Fix.** After an error that is safe to retry, `nc` restores the offset of its stdin. A pipe cannot be rewound, which the manual now says.

**Cost.** None.

**Test.** `test_fallback_after_a_refusal_sends_all_of_an_input_file` failed without the fix.
