# Resumes whose state had gone stalled their gateways

**Found by** a model tester. It was never in a release.

**How it showed.** Both gateways of 160 stages and 6,000 streams were killed, and started 8 s later. For 14 s more the cluster gave a tenth of its tokens, and the longest wait was 25 s.

**Cause.** [The budget for questions](resumes-flood-their-gateway.md) left out searches for a lost stage. Here every stage was sought, which took 960,000 messages. The gateways fell silent, and the proxy moved their streams again.

**Fix.** [All searches share their messages](crowd-of-resumes-redoes-steps.md). They now take about 2% of such a gateway's time.

**Test.** `TestALostGatewaysResumesShareTheirMessages`, with a third of the holders lost.

**What is left.** In three runs each on 8 cores, the longest wait was 14.7 to 18.2 s, and in a027db7 12.3 to 14.4 s. That release had freed everything, and ran the missed steps again. Now a resume takes the results over, and an heir then rebuilds each stage, which keeps a gateway busy for some seconds.

With one gateway frozen or killed together with a machine of 8 stages, the longest waits were 5.3 and 6.1 s, of which a token usually takes 1.6 s. That is one run each, on a busy host.
