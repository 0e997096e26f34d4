# Installing the tarball gave /usr/local/bin to an ordinary user

**Found by.** The independent, model-run test of operations.

**Symptom.** After an ordinary user's build, extraction by root gave `bin`, `lib` and the unit to that user's
ID.

**Cause.** CPack stores the builder's user, also for directories.

**Fix.** A post-build script writes the archive again, with root as owner and no write permission for others.

**Test.** `test_tarball_of_an_ordinary_user_belongs_to_root`.
