# Uploads are refused at a first hop that only seems full (open)

**Found by** the simulated campaign: `--continuous` seeds 19000025, 19000093 and 19000118, of 150. All three pass at 3d33c6a.

**Symptom.** While relays keep failing, 2-11 streams get `overloaded`, which is safe to retry, with "uploads queue for the first hop".

**Cause.** The opener's refusal for a full buffer applies. Why `OverflowDetector` reports one in these seeds was not traced.

**Tried.** Refusing only once the uploads wait fixed the five such seeds of the previous 150, but not these.

**Test.** `ContinuousFaultsTest.UploadsThatFitAreNotRefused` is an expected failure.
