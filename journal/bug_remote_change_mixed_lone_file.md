# A lone file that changed at its file server arrived as a mixture

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** Another machine rewrites a file while it is sent from an sshfs mount. The exit code is 0, and the copy equals neither version.

**Cause.** The second hash read the same cached pages through the same descriptor, and the stamp came from the attribute cache.

**Fix.** On FUSE and network file systems, each hash opens the file again and evicts its pages. That also covers a tree's files on a
mount that keeps pages across opens. It was checked on sshfs and bindfs; NFS and SMB were not available.

**Cost.** Such a source is read twice from its server.

**Test.** `test_file_that_changes_behind_a_caching_mount_is_an_error`.
