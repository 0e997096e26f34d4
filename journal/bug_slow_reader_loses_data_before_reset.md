# A very slow reader lost data that preceded a reset

**Found by.** The independent, model-run test of clients and transfers.

**Symptom.** At 500 bytes a second, a client got 122,974 of 500,000 bytes.

**Cause.** The daemon sees progress only when the reader's TCP window reopens, and gave up after 60 s. The HTTP
proxy had the same mistake for a truncated response, with a limit of 30 s in all.

**Fix.** One rule for both, `DrainTimeout`: no time limit applies to an application that only reads.
One that still writes 60 s after its last visible progress gets the reset, because
its input is being discarded and it may never read. It keeps what its own socket holds, which is all that
direct TCP delivers before a reset.

**Cost.** An application that neither reads, writes nor closes holds its socket, as an open connection would.

**Test.** `test_data_before_a_reset_waits_for_a_reader_but_not_for_a_writer`.
