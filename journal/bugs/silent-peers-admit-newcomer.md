# A new gateway admitted a stage before it had heard the others

**Found by** a script in the simulator, and listed as a known issue.

**How it showed.** With a model that gets no made-up input, a gateway that had heard only a wrong newcomer gave it work.

**Cause.** The gateway knew of no specimen, and took that for a new fleet.

**Fix.** Not heard is not "no objection". A newcomer is admitted uncompared only after every older listed peer has told its standing. In the vote on first answers, an answer that no admitted stage gives waits likewise for each unheard stage that differs. A peer that lost its lease in silence counts for a minute more.

**Tests.** `TestAGatewayThatHasHeardNoPeerLetsNoWrongNewcomerIn` and `TestAPausedMachineLetsNoWrongNewcomerIn`.

**Cost.** In a new fleet of such a model, a stage that no gateway reaches holds up the younger ones until its lease ends. [That wait had been rejected](../checks-on-real-input.md), which put speed before right answers.
