# A canary fired `BatonTooFewReplicas`

**How it showed.** A model tester ran two old and two new replicas, with four streams.

**Cause.** The rule summed the need of all versions, and took the supply of the largest.

**Fix.** Each version is judged by itself, since a gateway uses only its own.

**Test.** "each version of a model is judged by itself", in `deploy/alerts_test.yml`.

**Cost.** None.
