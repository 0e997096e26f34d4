# An emptied copy passed for a version of its source

**Found by** an independent, model-run test.

**Symptom.** A mirror's disk was replaced outside its `hours`, and `put --delete` of the directory above deleted its files in a
share. A share also offered a copy of which `rm -r *` had left a dotfile.

**Cause.** A mirror marked its empty parts only before it connected. The fill record knew only whether a part had any entry.

**Fix.** A connected mirror reviews its copy every 5 s too, within 1% of the time. The record also has whether a part had only dotfiles.

**Cost.** That review. A `put` before it still sees an empty directory, because a command cannot read the daemon's records.

**Tests.** `test_connected_mirror_marks_its_emptied_copy` and `test_copy_that_has_only_its_dotfiles_left_is_not_offered` in
`tests/process/test_mirror_storage.py`.
