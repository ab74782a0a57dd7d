# Losing a deep replica costs over 5 s

**Found by** a model tester, as a lead. The simulator shows it.

**How it shows.** A model has 64 stages, calls of 30 ms, and activations that outweigh its state. A token takes 2 s. When the whole replica of a lone stream is lost, the next takes 6.7 s. With 96 stages it takes 10.2 s.

**Cause,** from one trace. Each standby lacks a few positions, and no heir can recompute them before the one in front has. That took about three calls at each stage, one after another.

**Open,** as `deep-replica-repairs-slowly`, in `TestLosingADeepReplicaCostsUnderFiveSeconds`. No fix has been tried. With small logs the same loss stays within 5 s at 96 stages. With calls of up to 10 ms, the worst of 72 runs of 16 to 128 stages was 4.6 s.

**To try.** Have an heir recompute all that its standby lacks in one call, and count the pipeline's depth in a standby's allowance.
