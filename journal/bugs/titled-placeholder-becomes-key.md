# Headings in capitalised words were working keys

**Found by** a model tester, who was checking [the stated forms](placeholder-becomes-key.md). That fix caused most of it.

**How it showed.** `Put-Your-Own-Secret-Api-Key-Here` and `ProductionCustomerApiKeys=` opened the gateway.

**Cause.** Each capitalised word counted as two changes, and padded base64 needed none.

**Fix.** A line that is seven eighths words has neither form.

**Test.** `TestPlaceholdersAndTitlesAreNoKeysAndNoFaults`.

**Cost.** Of 200,000 random base64 keys of each size, that skips 74 of 16 bytes, 11 of 24 and none of 32.

[A plainer rule](capitals-pass-for-key.md) has since replaced this one.
