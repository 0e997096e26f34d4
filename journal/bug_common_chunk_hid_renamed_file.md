# Renamed files with a common chunk were sent again

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** After a directory of ten padded files was renamed, a get transferred 81 of 96 MB.

**Cause.** The search for a renamed file ended once any chunk of its first segment was known, and the first file supplied the padding.

**Fix.** It continues while most of that segment is missing. For a new name, files of exactly its size are searched while any chunk of
any segment is. The same case now transfers no data.

**Cost.** Up to 32 more files are hashed for a new one. Without that bound, the independent, model-run review measured 1.6 GB of
reads for one new frame among 400 of its size.

**Still open.** With that bound, a renamed file is sent again if over 32 others have its size and share a chunk.
`test_renamed_file_among_many_with_its_size_and_header_is_not_sent` is expected to fail.

**Test.** `test_renamed_files_with_a_common_header_are_not_sent`.
