# Two holders of one name were both renewed

**Found by** a model-run reading of [an earlier fix](bug_unused_certificate_ended_renewals.md), and then shown on real daemons.

**Symptom.** A home joined, `ca issue` gave its name to a second machine, and that one ran. After a restart, the office renewed
the first again.

**Cause.** Only the later machine's record showed that it had run, and an office saves at most 128 records.

**Fix.** The ledger holds that fact. A certificate from `ca issue` is a reservation until a record or a renewal replaces it with
the plain certificate. A renewal yields to every later plain certificate that is not revoked.

`ca issue` still writes plain certificates, and the daemon converts them at its first start. Writing reservations was rejected:
a new office that runs 0.2.0 would not know those names.

**Cost.** An unused certificate that release 0.2.0 has stored ends renewals again.

**Tests.** `test_earlier_holder_of_a_name_is_not_renewed_after_a_restart`, `LaterCertificateEndsRenewalsOnlyOnceItsMachineHasRun`.
