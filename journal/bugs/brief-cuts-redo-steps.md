# A stage that only its gateway missed lost its results

**Found by** a model tester. It was a known issue.

**How it showed.** A link between a gateway and a healthy stage was down for 1.8 s. The heir ran the step again whose output that stage could not deliver.

**Cause.** The heir rebuilt, or took over from a standby that lagged, though it could reach the old stage.

**Fix.** If witnesses reach a suspect, its heir is a copy, and takes all that the suspect has. A copy subscribes by itself, so this needs no new message and no word from the gateway to the suspect.

**Tests.** `TestAnHeirFetchesTheResultsOfAStageThatOnlyItsGatewayMisses` and `TestASecondBriefCutOfAGatewayRedoesNoStep`.

**Cost.** The state crosses the network. A copy that is not whole after 1.8 s is finished by a rebuild.

**Not built.** Waiting 3 s would only move the threshold. Sending the results alone, as a drain does, would make the heir drop its state and rebuild.

**Still open: `dead-link-redoes-large-output`.** If outputs outweigh the state, a copy has none. When the gateway misses two stages in a row, an output that the second had received and not used is computed again. The second's heir would have to use it before the first is given up.

**Wrong guess.** The first test counted an output as safe once the next stage had accepted it, and so saw only the last stage's repeats.
