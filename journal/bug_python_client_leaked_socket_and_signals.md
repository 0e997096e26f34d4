# The Python client leaked its socket to a fork, and its threads took signals

**Found by** an independent, model-run test.

| Report | Symptom | Cause | Fix |
|---|---|---|---|
| Fork | After a fork during `AsyncClient.open()`, a killed server's streams hung and its name stayed taken | The fork handler knew a socket only once its worker existed | It knows each socket from its creation, under a lock that `fork` takes |
| Signals | A blocked `accept()` missed SIGTERM in 37 of 60 processes after a pause | A library thread could dequeue the signal, which woke no wait of the main thread | Both threads block all asynchronous signals |

**Cost.** None. By reading, the C++ library has both windows too; they are not reproduced or changed.

**Test.** `test_child_that_forks_during_an_open_keeps_no_socket`, `test_threads_of_the_library_take_no_signal`.
