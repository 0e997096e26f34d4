# A reinstalled first office founded a second mesh beside a home of the first

**Found by** an independent, model-run test. The manual listed it as a limit.

**Symptom.** Reinstalled from the files of `ca issue`, and cut off from the other offices, it served a revoked member and gave a name twice.

**Cause.** Only an office that answered could stop a founding.

**Fix.** A home's record of an office that has not answered, or its certificate from an unknown token, stops a founding or undoes it. [catching_up.md](catching_up.md#founding) has the first attempt, and what remains.

**Cost.** A first office waits for another one that a home has met and that is down.

**Tests.** `ReinstalledFirstOfficeWaitsOnceAHomeShowsTheMesh`, `test_reinstalled_only_office_waits_for_its_repair_once_a_joined_home_connects`.
