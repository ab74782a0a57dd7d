# Users' state was written to disk in the clear

**Found by** a model tester, who read the manual's limits.

**How it showed.** By default a stage wrote standbys and cached prefixes to `/var/tmp` as they were. The file has no name, but its blocks outlive the process.

**Fix.** Each chunk is encrypted with AES-256 in counter mode, under a random key that is never stored. Each write has a counter of its own, since a disk may keep a slot's earlier contents.

**Test.** `TestTheFileHasNoneOfTheStatesBytes`.

**Cost.** `BenchmarkSeal` gave 3.1 to 3.4 GB/s on one core of a busy Xeon. So a gigabyte to or from the disk costs about 0.3 s of CPU. A whole fleet was not timed.

**Options that were only reasoned.** GCM would add a tag to each chunk, so slots would no longer fit the disk's pages, and the store's checksum already catches damage. The slot's offset as the counter needs no table, but two contents of one slot would then give away their difference.
