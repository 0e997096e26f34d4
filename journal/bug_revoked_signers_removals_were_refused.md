# Nobody accepted from a home what a revoked office had signed

**Found by** an independent, model-run test.

**Symptom.** The replacement of an only office admitted a removed member, and its policies reached no home. A home without a path to an office never got a lease after an office's removal.

**Cause.** A removal or a policy with a revoked signer was taken only from an office.

**Fix.** A node takes such removals once an office attests a digest that includes them. An office whose log began after the signer takes both from homes, and its versions outrank the earlier ones.
A home whose removals were refused is no witness. [catching_up.md](catching_up.md#removals-of-a-revoked-signer) has the options.

**Cost.** The thief of a replaced *only* office can still remove members from groups, and suspend the policy until it is applied again, if a valid member delivers that.

**Tests.** `RevokedSignerTest`, `test_replacement_of_the_only_office_continues_from_its_homes`.
