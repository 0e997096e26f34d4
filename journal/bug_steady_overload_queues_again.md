# A constant overload queues again about every 10 s (open)

Found by the independent, model-run check of clients' histories.

**How it shows.** One home requests 3.2 times its 10 Mbit/s for a minute. About every 10 s a few refusals take 0.3-0.5 s
instead of 0.18 s: 11 to 50 of about 16,600.

**Cause.** Not found. The rules for long queues did not change it. In 24 simulated runs of that network, with and without
jitter, a shaper, NAT and late wake-ups, no refusal was late, so it has shown only on real daemons.

**Test.** None reproduces it yet.
