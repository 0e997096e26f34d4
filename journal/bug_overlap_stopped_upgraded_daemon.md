# A configuration that followed the manual of 0.3.0 stopped the upgraded daemon

**Found by** an independent, model-run test.

**Symptom.** With a mirror in a writable share, or either in a subdirectory of `state_dir`, `vantage run` exited with 2. The office's relay, services and vote were down too.

**Cause.** [An earlier fix](bug_mirror_overlapped_other_data.md) made each overlap an error of the file.

**Fix.** No overlap that 0.3.0 accepted makes a file invalid. The harmless ones work, and any other stops only its mirror or share, which the health, `doctor` and `config check` report.

- The owner's mirror runs below the root of a writable share, which refuses each `put` at, below or above it unless that excludes it. A symlink in the share on the way to the mirror stops it, since a member could aim that at another's uploads.
- `state_dir` may hold mirrors and writable shares under names that the daemon does not use. A list of names can go stale, so a test tries each entry of a running office and home.

A mirror at or above a writable share's root stops, even if it excludes that share. Running it there and refusing every `put` would delete what the share had confirmed.

**Cost.** Each `put` lists the aliases of its share's path once more. A start and a reload no longer compare pairs of paths. `config check` does: with 64 mirrors, 10 writable shares and 200 mounts it took 1.6, 1.8 and 2.9 s on a busy machine, and 0.13 to 0.16 s in 0.3.0. The tester had measured 5.2 s before each mirror read the mount table only once.

**Test.** `test_daemon_starts_without_an_unsafe_mirror_or_share`, `test_share_takes_uploads_beside_its_mirror_but_not_into_it`, `test_mirror_and_share_in_unreserved_subdirectories_of_the_state_work`, `test_each_entry_of_the_state_directory_is_reserved`.
