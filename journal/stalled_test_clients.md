# Two queues that were in the test's client

Two reproducers of independent, model-run tests still failed after their fixes, and were listed as known issues. Both measure the pauses of their own process.

**"A constant overload queues again."** Requests were slow in seconds 8, 13, 18, 23, 29, 36, 46 and 57. I expected the session to change its route
and lose its limit. But the controller's trace had no queue at those times, and no arrivals. The script keeps each refusal's exception, and with it a
traceback of about 60 objects. Python's full collections ran at 8.3, 13.5, 18.6, 23.6, 29.6, 37.0, 46.4 and 58.0 s, and took 0.1 to 0.6 s.

| The script keeps | p99 / idle time | Late refusals |
|---|---|---|
| The exception | 2.6, 3.3, 8.4 | 5, 26, 10 |
| Its text, with the same daemons | 1.21 | 0 |

**"An interactive stream waits beside 12,000 bulk streams."** The [first cause](bug_bulk_buffers_froze_interactive_stream.md) was real. But the script runs all
streams as tasks of one `asyncio` loop, which lagged by up to 21 s. In a run in which it reported 11.2 s, the same exchange from a second process, on the same session,
took 24 ms at the median and 35 ms at most.
