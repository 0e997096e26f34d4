# A declaration of theft that was signed before the retirement ended no adoption

**Found by** an independent, model-run test of [the previous fix](bug_adoption_in_progress_outlasted_revocation.md). `ca publish --revoke-homes` said that the adopted changes end, and they stayed.

**Cause.** The file got the revocation that ends adoptions only if the office was retired at the signing, and the warning did not depend on the file.

**Fix.** Every office's file from `--out --revoke-homes` has both revocations. The warning describes the one that is sent. A file that cannot end adoptions, as from 0.3.0, is still published, because the revocation is urgent.

The CA's directory had a similar gap: it recorded the plain revocation while the mesh got the other, so the repair of a restored office ended no adoption. It now records the one that was sent, and a repetition of the command ends the same adoptions.

**Cost and limit.** 0.3.0 can publish no such file. With `--out`, the CA cannot know which revocation the mesh got, and records the plain one. The repair therefore publishes the file itself, and the record alone gives the warning that adoptions stay.

**Tests.** `test_adoption_in_progress_ends_with_the_declaration_of_theft[signed_first]`, `test_publish_reports_whether_its_file_ends_the_adoptions` and `test_ca_directory_records_the_ending_of_adoptions`.
