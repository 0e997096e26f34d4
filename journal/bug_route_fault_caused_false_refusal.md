# A failing route caused a false `overloaded` after an incast

**Found by** the fault simulation, `--wide --seed 12000351`.

**Symptom.** A relay began to drop large packets just after a short incast at the server. A stream that opened 0.9 s later was
refused, although no link was overloaded.

**Cause.** The opener's `UploadWindow` applied for 1 s after the last announcement of an incast, and counted the lost bytes as
waiting in it.

**Fix.** The window ends once data is overdue or the route changes, unless the server has announced the incast within 350 ms.
The server repeats the announcement every 250 ms while it lasts.

**Test.** `UploadWindowTest.RouteFaultEndsOnlyAnIncastThatIsNoLongerAnnounced`. The seed passes.
