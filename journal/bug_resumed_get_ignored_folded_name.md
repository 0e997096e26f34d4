# A resumed get to a case-insensitive disk received the whole file again

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** A get of `Build.pak` to exFAT was killed at 50 of 60 MB. Its rerun received 60 MB.

**Cause.** The staging directory is named after the folded name there. The test for an empty destination looked only for the
unfolded one, so the request told the sender to send every chunk.

**Fix.** It looks for both.

**Test.** `test_lone_file_with_an_upper_case_letter_is_resumed`.
