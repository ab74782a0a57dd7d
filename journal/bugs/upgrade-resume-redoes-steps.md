# In an upgrade, the proxy resumed streams where their state could not follow

**Found by** a model tester of the upgrade from a027db7.

**How it showed.** An old gateway drained and handed its streams off. The proxy resumed them at a new gateway, and about 11,000 steps ran for 9,632 positions. Tokens stayed right.

**Cause.** A resume preferred gateways by the model's version, which is the same in both releases. Stages of two protocols do not serve each other.

**Fix.** The pulse names the protocol, and a resume prefers its own. Another is the last resort.

**Test.** `TestAResumeAsksItsOwnProtocolFirst` in `internal/http/resume`.

**Cost.** In an upgrade, resumes crowd onto the gateways of their own release.

**What did not work.** Putting the protocol into the model's version would need no new header. But `--share` and `system_fingerprint` name that version, and would change for the same weights.
