# A slip in a key's settings revoked it

**Found by** a model tester, who was checking [an earlier fix](two-word-heading-stops-revocation.md). That fix caused it.

**How it showed.** `KEY name = alice` or `KEY, name=alice` gave the key 401 at a running gateway.

**Cause.** A bad line kept its key only if the second word had an equals sign.

**Fix.** One anywhere after the key will do, and punctuation after the key is ignored for that.

**Test.** `TestASlipInAKeysSettingsDoesNotRevokeIt`.

**Cost.** `KEY revoked name=alice` revokes nothing. The log names the line.
