# A waiting transfer conflicted on a hard link of a file whose time its predecessor had changed

- **Finder:** an independent, model-run test of the predecessors' lists of changes.
- **Symptom:** A false `conflict`, with no other writer. Release 0.3.0 succeeded.
- **Cause:** A file with several links is replaced even for a new time or mode, which sets the change time of its other links. The list named only files with new content.
- **Fix:** It names every linked file that does not already have its content, time and mode.
- **Cost:** One entry in the list for each such file.
- **Test:** `test_waiting_transfer_replaces_a_hard_link_of_a_file_with_a_new_time`.
