# A pattern for directories let a put replace a mirror's file

- **Finder:** an independent, model-run test of the rule that a share refuses uploads into its mirrors.
- **Symptom:** `put --exclude='*/'` wrote the file of a single-file mirror and exited with 0. The mirror then replaced it, and no copy remained.
- **Cause:** The check took the mirror's path for a directory, so the pattern seemed to exclude it.
- **Fix:** A pattern must exclude that path as a file too, or one of its parents.
- **Cost:** `--exclude=latest/` no longer suffices beside a mirror at `latest`. The error says so.
- **Test:** `test_share_takes_uploads_beside_its_mirror_but_not_into_it`.
