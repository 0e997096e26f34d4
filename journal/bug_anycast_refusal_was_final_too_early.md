# One office's refusal was final although another office could serve

**Found by** an independent, model-run test. The nearest office refused a home, so its streams to `SERVICE.any` normally moved on.
They failed with `denied` or `connection_refused` for 3 s around the home's own outage, and for 1.7 s while the other office restarted gracefully.

**Cause.** After a refusal, a stream waited only for the check of an unconfirmed report. The home's outage had failed its checks of all offices,
which counted as confirmation. A restarting office counted as down.

**Fix.** The stream also waits for a restarting office, and for 2.5 s after the refusing office has itself answered again. Waiting for a fresh
check after every refusal was rejected: a dead office would then delay each refusal for as long as it stays down.

**Cost.** In those two windows a true refusal comes up to 2.5 s later, or 3.9 s with a restart. `overloaded` is never delayed.

**Test.** `RefusingOfficeTest`.
