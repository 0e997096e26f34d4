# A token failed with its office down, although another signer had a majority

**Found by** the independent, model-run test of the operator's tools.

**Cause.** The token's 8 addresses named no other signer, and an office without a signing key dropped join requests.

**Fix.** Once the machine accepts any office, such an office refers it to up to three linked signers. Reordering the token's addresses
would miss a signer that was added later.

The independent, model-run review of membership found that a referral to a private address replaced a working one. The machine now keeps each
office's referral, and the signers' other addresses fill a referral's free entries.

**Still open** if the token names no other office, which the test's second case shows as an expected failure. So it is if the referring office knows
only private addresses of the signer: a record holds one observed address, and the review's case still failed with the added entries, which no test covers.

**Cost.** None. `vantage join` of 0.2.0 follows no referral.

**Tests.** `test_office_without_a_key_refers_a_join_to_a_later_signer`, `ReferralOfOneOfficeDoesNotReplaceThatOfAnother`.
