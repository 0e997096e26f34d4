# Writes that change no timestamp

A mirror can miss a write for up to an hour if the file is open for writing, or is outside ext4, XFS, Btrfs and F2FS. That stays a limit,
but the argument below proves it only for a mapping on tmpfs and for another machine's mapping. An independent review found that we had claimed more.

A store through a shared mapping to a page that is already dirty makes no system call and no page fault. It changes neither the size nor a time, and raises no inotify or fanotify event.
A file server's other clients raise none either. The state with that write and the state without it thus differ only in content, and only reading the file tells them apart. Unless the reader can make the page clean,
finding such a write within a time T therefore costs one read of every such file in each T, for any design.

| Option | Verdict |
|---|---|
| Hash continuously | A source on a file server would be read without pause |
| Sync the file, so that the next store faults and sets a time | Not built: the stamp of a file with a known writer is never trusted. On ext4, the next store after `fdatasync` on a read-only descriptor set the time in 3 of 3 runs. tmpfs sets no time even then, and it does not reach another machine's mapping |
| **Hash for 2% of the time at the source and 1% at the copy, and at least hourly** | Kept |

The other cases are choices. For a file that is open for writing on ext4, one sync in each T would find a mapped write without a read. It would miss an `O_DIRECT` write in progress, which sets the time only at its start.
For a file without a writer on another local file system, a lease and close events could show that no write has occurred; that was not built.

A write that does change a stamp is found by the next walk on every file system. The source's hourly bound was documented but [not enforced](bug_mirror_walk_delayed_by_stall.md); now it is.
`test_mirror_follows_a_write_that_sets_no_time` covers the rehashing.
