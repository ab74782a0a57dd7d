# Two damaged bytes hid a file's traces, and `trace` blamed the id

**Found by** a model tester.

**How it showed.** Requests recorded after the damage were unknown, with "the id is wrong".

**Cause.** The reader took any error for a torn last write, and stopped in silence. A gateway also had no way to tell the asker that its history had failed it.

**Fix.** The reader takes one gzip member at a time, uses it only if its checksum holds, and after a bad one looks for the next. Damage is an error that names the file. It reaches `trace` through a new hook, `OnSearch`, as does a disk that does not answer. A story that may have lost its end says so.

**Test.** `TestDamageLosesOnlyItsOwnWriteAndIsReported`, at every offset of a write, and `TestTraceNamesADamagedFileThatOnlyAGatewayCanRead`.

The index of request ids had the same fault, and no checksums. Each write to it now ends in an entry that holds one. An older reader takes that for a request that nobody asks for, so the format's version stays. `TestADamagedIndexHidesNoRequestInSilence` flips a bit of every byte.

**What did not work.** Searching the records whenever the index has nothing would read the whole folder on most gateways at each lookup.

**Cost.** 20 bytes for each write that has a request id. An index that is deleted, or cut short, still hides its requests. Damage that makes the last write look cut short passes for a torn one.
