# A path or pattern meant something else than the user wrote

**Found by** two independent, model-run tests.

| Symptom | Cause | Fix |
|---|---|---|
| A mirror with `..` behind a symlink emptied another directory | The path was shortened as text | It is refused if the kernel resolves it otherwise. Following the kernel would have aimed an existing mirror with `delete` at a new directory |
| On Windows, `get --delete SOURCE D:.` emptied the working directory | Making the path absolute removed the final dot | Only the drive is made absolute |
| On Windows, `--exclude \saves` protected nothing | No name there has a backslash | It is a usage error. Converting it would give one policy two meanings |
| `put DIRECTORY NODE:SHARE` went inside the share, against the manual | `SHARE` and `SHARE/` were one path | It is a usage error. Obeying the manual would let an existing script with `--delete` empty the share |
| An absolute symlink to a directory of the share was said to leave it | `RESOLVE_BENEATH` has one error for both | The message and the manual name both causes |

**Cost.** The refused forms need a one-time edit.

**Tests.** `test_parent_of_a_symlink_is_refused_as_ambiguous`, `test_directory_cannot_become_the_root_of_a_share`, `test_absolute_symlink_is_named_as_a_cause`, and on Windows
`test_get_goes_inside_the_working_directory_of_a_drive` and `test_exclude_pattern_with_a_backslash_is_refused`.
