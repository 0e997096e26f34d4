# A failed Python `write` kept its buffer locked

**Found by** the independent, model-run test of the connectors.

**Symptom.** In the handler of an expired `write`, deleting the queued bytes from its `bytearray` raised `BufferError`.

**Cause.** The exception's traceback kept a `memoryview` of the buffer alive.

**Fix.** Both clients release the view when the call ends.

**Cost.** None.

**Test.** `test_buffer_can_be_resized_in_the_handler_of_an_expired_write` failed without the fix.
