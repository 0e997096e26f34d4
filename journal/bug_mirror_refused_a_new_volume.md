# A mirror stayed failed on a new container volume

**Found by** an independent, model-run test. Release 0.3.0 refilled the volume.

**Symptom.** After its bind mount had been created again from a new directory, the mirror and its share reported `is not mounted`.

**Cause.** Only a whole file system could replace a mirror's storage, because a bind mount of a directory can be the bare mount
point of a missing disk.

**Fix.** That bare mount point is on another file system than the disk. The mount record now has the file system's ID, and a mirror
accepts another directory of the same one.

**Cost.** A directory or Btrfs subvolume of another file system still needs the step that the error names. So does a new volume
after a reboot that renumbers an XFS or F2FS device.

**Test.** `test_mirror_refills_a_new_volume_but_not_one_without_its_disk` in `tests/process/test_mirror_storage.py`.
