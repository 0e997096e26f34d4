# An unaccepted stream ignores its service's stall timeout

Open, with no test or attempted fix. The independent, model-run test of the core saw it fail at 10 s instead
of 300. The opener learns the timeout from the acceptor's first frame, which an unaccepted stream does not
send.
