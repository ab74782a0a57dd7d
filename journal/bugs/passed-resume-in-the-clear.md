# With `--tls`, a resume was passed on in the clear

**Found by** a model tester, who read [an earlier fix](upgrade-strands-resumes.md).

**How it showed.** In an upgrade, a gateway sent a resume's API key and prompt to another over plain HTTP. With `--tls`, an eavesdropper should see only sizes and timing.

**Cause.** Resumes are passed on to a gateway's HTTP port, which `--tls` does not cover.

**Fix.** A gateway uses plain HTTP to another machine only if its transport says that it does not encrypt. So a transport that wraps TLS is safe too. A draining gateway that others may not pass resumes to finishes its streams itself, while another version runs.

**Tests.** `TestAClusterWithTLSPassesNoResumeOnInTheClear` and `TestADrainFinishesTheStreamsThatTLSKeepsFromBeingPassedOn`.

**Cost.** With `--tls` and no `https` URLs, drains in an upgrade take as long as their streams.

**What this left** was `tls-strands-resumes`, until [tunnels](../tunnels-for-resumes.md). In such a cluster the earlier bug is back for a gateway that dies, and for a draining one of a027db7. The links could carry resumes between later releases, which was not built. a027db7 takes them only over plain HTTP.
