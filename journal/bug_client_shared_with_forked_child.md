# A client hung in a forked child and broke in the parent

**Found by.** The independent, model-run test of clients and connectors. Reading the C++ library showed the
same mistake there.

**Symptom.** A `multiprocessing` worker's `read` timed out, and the parent's connection then failed with an
illegal frame.

**Cause.** The child had the parent's socket and channel IDs, but not its I/O thread. A C++ child's destructor
also shut the shared socket down.

**Fix.** A fork handler in each library closes the child's descriptors without `shutdown`, and fails its
copies of all streams. The parent's exit then also resets its streams while a child lives on.

**Cost.** A child cannot use an inherited client, even if the parent no longer does.

**Test.** `test_forked_child_gets_errors_and_leaves_the_parent_unaffected`, and the C++ case of the same name.
