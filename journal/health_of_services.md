# The health names what makes requests fail

Independent, model-run tests found four states in which every request of some kind failed while the health was `ok`: a share that the daemon could not use, a stalled state disk,
a log without a quorum, and a share server that had ended. The health had grown from membership outwards, and knew only errors that some call had returned to it.

**The rule:** a lasting local cause of failed requests is in the health, in `doctor` and in the log until it ends. `ServiceMonitor` has the one list that feeds all three.
The options below were compared by reasoning; a row says if more was done.

## Shares

| Option | Verdict |
|---|---|
| More checks in `doctor` | It runs with another user's rights and mounts, and no alert would fire |
| Remember the last failed request | A member's bad path would make the office unhealthy, and a repair would show only at the next request |
| Probe when the status is requested | The status would wait for a stalled disk |
| **Probe in the background** | Chosen. It calls `OpenShareRoot`, as requests do, so a new check there is in the health too |

A probe must change nothing. One that updated the record of mount points would make a disk that was mounted for a minute a required part of the share, so it only reads that.
It tests writing with `faccessat` and the free space. A temporary file would also find a frozen file system and an exhausted quota, but would write to every share's disk every 5 s.
Those two at first stayed undetected, and [now have cheaper tests](bug_health_missed_unwritable_share.md).

We assumed at first that a writable share needs a writable root. A trial showed that two `put` commands below a read-only root succeed, so a writable directory in the root is enough.
That was still too strict, and the probe now [searches the tree](bug_working_share_was_unhealthy.md).

An idle office with ten writable shares used 38 to 42 ms of CPU time in 30 s, against 10 to 11 ms on 0.3.0, in three concurrent runs of each. That is about 0.5 ms for each probe.

## The quorum

A periodic read barrier would test exactly what a join needs. It would also commit entries at every voter for as long as one has no link, and the health would then change what it observes.
The check commits nothing: an office has confirmed its log, and has links to most voters or, [behind a relay](bug_relayed_office_reported_no_quorum.md), answers from them. An office whose own log is confirmed cannot see that a rebooted voter does not count yet. That voter reports it.

## The result of a transfer

| Option | Verdict |
|---|---|
| The share server writes its own access line | Two writers would have to agree on which streams each logs, and byte counts would lose their meaning |
| Reset the stream after the error message | A reset discards the message |
| `CLOSE` carries the error to the local daemon | Built first. On loaded cores the test saw `reset` for a denied `put`: the client had read the error and reset the stream before the server closed it |
| **A frame to the local daemon precedes the error message** | Chosen. Each stream still has exactly one line, and any library service can do the same |

## The test

`test_share_that_fails_requests_is_named_until_its_repair` applies seven faults in turn. For each, a request must fail, the three reports must name the cause, and after the repair the health
must return and the request succeed. All seven fail on 0.3.0.

The campaigns' faults ended before the health had to name them. `fault_injection.commands` now ends with a full and a read-only share, and `fault_injection.membership_log` holds full state disks and an office's isolation until the health names them,
if a request has failed. Seven rounds with three offices made three such checks, and all held.
