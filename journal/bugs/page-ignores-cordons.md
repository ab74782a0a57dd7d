# The live page showed neither cordons nor guests

**How it showed.** A model tester cordoned one host of three. The page said "12 of 12" serving, where `status` said 8. A guest's card said "serving, epoch 0".

**Cause.** There were two ways to read the status, and the page used the one with no controls.

**Fix.** There is one. A guest's card says "guest" in place of its epoch.

**Test.** `TestLivePageShowsCordonsAndGuests`, in a browser.

**Cost.** One more read of the directory for each view.
