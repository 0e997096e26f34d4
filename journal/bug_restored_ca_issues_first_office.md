# Open: a restored CA directory issues a second first office

**Found by** the independent, model-run test of the operator's tools. With its seed unreachable, that
office served a revoked member.

**Cause.** The directory that predates the first office equals that of a new CA.

**Fix.** None. The command and the office see exactly what a real first office sees, which must start
although its seeds do not exist yet. Removing that promise would make most new meshes need `force-ready`.

**Test.** `test_office_from_a_restored_ca_waits_for_its_seeds`, expected to fail.
