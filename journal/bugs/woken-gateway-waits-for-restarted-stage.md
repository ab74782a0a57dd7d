# The only gateway and a restarted stage waited for each other

**Found by** a model tester.

**How it showed.** The directory was down, and the only gateway paused for 4 s. Meanwhile a stage's only replica restarted. All six streams failed as `stalled`, and requests were refused for 27 s.

**Cause.** A gateway with streams becomes a guest only once every stage has a lease. With no lease itself, it sent the same invitation as a gateway that has the directory, and a stage with no name turns that down.

**Fix.** An invitation says whether its gateway is stranded. A stage with no name then takes it, since it has nothing to lose.

**Test.** `TestTheOnlyGatewayWakesToAStageThatHasRestarted`. In the tester's run all streams now finish, and requests are served after 1 s.

**Cost.** One field in an invitation.
