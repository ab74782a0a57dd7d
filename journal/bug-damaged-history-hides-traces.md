# Two damaged bytes hid a file's traces, and `trace` blamed the id

**Found by** a model tester.

**How it showed.** Requests recorded after the damage were unknown, with "the id is wrong".

**Cause.** The reader took any error for a torn last write, and stopped in silence. A gateway also had no way to tell the asker that its history had failed it.

**Fix.** The reader takes one gzip member at a time, uses it only if its checksum holds, and after a bad one looks for the next. Damage is an error that names the file. It reaches `trace` through a new hook, `OnSearch`, as does a disk that does not answer. A story that may have lost its end says so.

**Test.** `TestDamageLosesOnlyItsOwnWriteAndIsReported`, at every offset of a write, and `TestTraceNamesADamagedFileThatOnlyAGatewayCanRead`.

**Cost.** None. The index of request ids has no checksums, so damage there still hides a request from a search by that id. Damage that makes the last write look cut short passes for a torn one.
