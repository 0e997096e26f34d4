# A symlink at a share's path exposed the node's key

**Found by** the independent, model-run test of durability.

**Symptom.** A local user replaced a share by a symlink and downloaded `identity.key`. A writer redirected a
share inside its own.

**Cause.** The path was checked when the configuration was loaded, and resolved again for each request.

**Fix.** Each request resolves the path by components and checks the opened directory. A symlink must be
outside every writable share, and belong to root, the daemon's user or its target's owner.

**Cost.** A share whose path is a symlink in a writable share is denied.

**Test.** `test_share_that_becomes_a_symlink_to_the_state_directory_is_denied`,
`test_writer_cannot_redirect_a_share_inside_its_own`.
