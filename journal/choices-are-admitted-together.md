# Choices are admitted together

**The problem.** Each of a request's `n` choices is a completion of its own, so that a proxy can resume it. Each was also admitted by itself. If the last was refused, the first had begun, and a model tester's 20 refused requests were billed for 307 tokens. For the same reason, choices could not wait in the queue.

**The design.** The first choice says how many siblings it has. Admission routes and charges that many on trial, takes the charges back, and accepts it only if all fit. The room is then kept for a second. The answer has a signed pass, and the siblings are sent with that. No load refuses them, at any gateway. A pass is for one client, one size and 15 s, and each gateway counts its uses.

| Option | Why not |
| --- | --- |
| Do not bill a choice whose sibling was refused | A gateway cannot tell a proxy from a client, which would get its prompts computed and cached for nothing |
| Hold all choices at one gateway until the last has come | A load balancer behind the proxy sends them to different gateways |
| Accept the first alone, and let the rest wait for room | In a lasting overload the rest starve, and the request fails with a whole choice billed |
| Ask for the room of all, and give no pass | In an overload, others take it within a millisecond |

These were argued, and not built.

**What it costs.** The siblings start one admission later than the first. A request for more choices than an idle fleet takes is still refused, now at no charge.

**What is left.** Only the first choice claims its room against other gateways. The limits on a key's connections and memory, and twice `--max-generations`, can still refuse a sibling. An engine whose speed is unknown takes the siblings on trust, since only running one would measure it.
