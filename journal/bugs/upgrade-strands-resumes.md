# An upgrade behind a load balancer failed long streams, and ran steps twice

**Found by** a model tester.

**How it showed.** Three machines were upgraded behind `deploy/haproxy.cfg`, from a027db7 or to other weights. When the second one's gateway drained, 5 to 7 of about 117 streams got 409 for 30 s and failed. Streams that the new version could take ran steps again.

**Cause.** The gateway handed its streams off because one of its own version was open. HAProxy gave every resume to the emptiest gateway, which was the upgraded one. [The last fix](upgrade-fails-resumes.md) told the client to try another gateway, but a client behind a balancer cannot.

**Fix.** A gateway passes a resume of another version on to a gateway of that version, and carries the reply. It knows the version by the cursor's holders, its model or its pass. a027db7 passes nothing on, so beside it a draining gateway of this release finishes its streams itself, as when you go back. In three runs of the tester's upgrade, all 331 streams completed, none waited over 0.1 s, and no step ran twice.

**Tests.** `TestAResumeIsPassedOnToItsOwnVersion` and the others in `openai/relay_test.go` and `versions_test.go`.

**Cost.** Gateways must reach each other's HTTP ports, or such a resume fares as before. A stream that is passed on depends on two gateways, and the one in between stays for it in a drain. A frozen gateway of the old version costs a resume 0.7 s.

**What was not built.** A 503 would make HAProxy try again, but only up to 16 KiB, and it avoids only the last server: with two upgraded machines the tries would go back and forth between them. Not handing off beside another version cannot be taught to a027db7, and does nothing for a gateway that dies.
