# 2,000 stages and 100,000 streams

## The question

This was written before the run.

On one 32-core host, 1,000 stages in cells keep every promise with 6,000 streams, but the loss of ten replicas costs 1.6 s. There, 30 stages share each core, so that run cannot say whether the wait is baton's or the host's. Nor can one host carry the target's load: its model alone takes about 400 cores.

So: with 2,000 stages, 84 gateways and 100,000 streams on separate machines, is any request failed or refused, and what is the worst wait under churn, the loss of a machine, the loss of a zone, and 40 s with no directory? The simulator answers 346 to 648 ms for the zone, for one cell. It has no kernel, no etcd and no HTTP, and it does not run twelve loaded cells at once.

A smaller fleet would not answer it. What is in doubt is what grows with the whole: the directory's renewals, every gateway's watch, juries, and the questions between cells. So the run takes 190 machines of eight cores, once. A first plan had 252 smaller ones, which were not to be had.
