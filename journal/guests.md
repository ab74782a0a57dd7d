# Starting with no directory, and meeting a second one

## Problem

[Juries](jury.md) kept running processes alive through an outage, but no process could start in one. So for up to six hours a fleet could only shrink. And when members all started empty beside a cut-off fleet, real processes ran 8 steps twice as the two met.

## Guests

A guest makes up a name that has its instance in it. Nobody else can get that name, so the guest extends its own lease. Its real claim stays under way, and ends the visit. No rule about a real name changed, so neither did the model.

| Question | Chosen | What lost, by argument |
| --- | --- | --- |
| When does a stage become a guest? | When a gateway with no directory invites it | A timer makes a guest of every stage that starts before its directory, or has a wrong `--directory` |
| How is it found? | Gateways call at the addresses of the stages that they have lost, 16 a second at most | Calling at every address has 200 gateways dial 2,000 stages. A record in a link's refusal misses stages that left before the outage |
| When does a stage whose lease has lapsed start anew? | When it is invited and has no work | Starting anew after one lease drops state that a renewal would have kept |
| How does a gateway start? | From the view and cordons that it saves every 2 s | Other gateways could send theirs, but a lone gateway has none |
| And one whose lease has lapsed? | Within a second, unless that would lose work or it is cut off | A wait of 30 s, as told below |

With real processes on a busy host, in one run, a killed stage was ready again after 1.1 s and a gateway after 3.1 s. A stream through both went on while the members were reset and both took their names.

## A second cluster

A gateway used to drop a holder as soon as it saw another under the same name. It now holds back the records of a new incarnation's strangers for as long as it keeps any holder from the old one. The old holder claims a guest's name, and keeps its work. It has about one lease for that, since jurors still stop vouching once they see a successor.

## A new name keeps its connections

Proofs are for one name, so every session used to hang up and greet again. After a wipe the whole fleet did that within a second. In one run a gateway then began to rebuild a stream on a spare, though its holder was well and went on. That the handshakes made the holder late is likely, but was not shown. The greeting is now repeated on the same connection. In the simulator, with 12 processes and 10 ms of latency, a wipe made 80 new connections and a wait of 117 ms before, and none and 74 ms now.

## What went wrong

- **A gateway that was cut off dropped a healthy guest** after 600 ms with no proof, and a step ran twice. While the directory is away, guests are now judged like any other stage.
- **A wiped directory stayed closed.** A holder had two names, and the gateway waited for it to claim both again. The simulator had missed that, since it reported forgotten names first and the real watch reports them last. It now has the real order.
- **So did one that had ignored a juror's exit.** A restarted gateway reported that before the others had closed the directory. It now repeats the report when it sees a guest listed.
- **A gateway that lost the directory halfway through its start never served,** since only the lack of a first view made it a guest. It now goes on checking that the directory answers until it has started.
- **A guest had no jury for 7 s after it got its name.** Gateways ignored a roll call under a name that they had not seen yet. They now go by the instance too.
- **Guests that got their names 0.2 s before a second outage all lapsed,** and 9 steps ran twice. A jury took a roll call and a second write. A process that changes its name now names one in the claim, as the model's holder always has.
- **A gateway counted as started only once it could serve,** so `baton start` hung if a stage was down too.
- **`status` showed nothing if a guest gateway answered it.** The report came from the page's own watch, which had never been answered. It now comes from the view that the gateway routes by, which has the recalled records and the guests. The page also drew every guest's place as vacant, since it looked holders up by their real names.

## Another gateway's guest

Gateways get the directory back at different moments. One that had it invited nobody, so it missed a stage that another had just made a guest, until that had its name. With no other replica, it refused requests for those 3 s.

A gateway that has the directory now calls too, but only at the addresses of a stage for which it has no usable holder. Its invitation makes no guest, and only one that exists answers. With real processes, in one run each, two such gateways served 0.7 and 0.8 s after the stage restarted. Before, they refused for all 8 s for which its claim was held up. These lost by argument:

| Option | Why it lost |
| --- | --- |
| Real invitations | A stage that restarts, or has a wrong `--directory`, becomes a guest beside a healthy directory |
| Calling at every vacancy | Each gateway dials the addresses of stages that were scaled away, for ever |
| Going on for a while after the return | It needs a timer, and the other gateway may be cut off for hours |

It takes no guest of another incarnation, since it would then hold back every stage that joins the new directory. So after a reset it still waits for the guest's claim.

## The wait of 30 s

A gateway that paused past its lease in an outage answered 503 until the directory returned, and held three first tokens for 13 s. It waited 30 s, and for its last stream to end, before it became a guest. Safety needs neither, since a guest is a new instance under a name that nobody else can have. The wait only saved state, so each process now asks whether it has any to lose.

- A gateway has none if a holder of every stage proves its lease. Its new instance takes the streams over, as it does when it has lost its name. It first has the time of one renewal, so that it does not pass a directory that is there.
- A stage does not count the work of a gateway that came after its lease ended. Resumes through a lone gateway that had restarted used to keep it from becoming a guest for 30 s.

With real processes and the same seed, the worst wait in the first scenario was then 0.8 s, and 1.7 s in that of the lone gateway. The price is that an idle fleet which loses both its directory and its juries may start anew, and drop its cached prefixes, after seconds and not after 30.

The first version let any idle gateway become a guest. One that was cut off then forgot that, and took back the clients that it had sent away.

## Two reports that were looked into

- **Resets gave 503s among guests.** In the simulator, plain resets refused no request. Resets that also refuse dials for 30 ms did, and with the directory up too. With three replicas, 240 such faults caused 9 refusals among 1,800 requests with the directory, 22 without it, and 13 among guests.
- **The freeze in `no-directory` once cost 426 ms.** Four simulated seeds gave 289 to 333 ms, and met the goals of all its faults. The real run was not repeated, and its cause is not known.

## Two finds that were left open

[The last checks](last-checks.md) found both. The short fixes lost by argument.

**`replaced-guest-stays`.** A replacement drains the holder that the directory lists, and a guest is not listed. A guest that once had the name sees the replacement's mark, in `Process.displaced`, and drains itself. One that started as a guest is still in its first claim, which only waits. It cannot simply obey the mark too, since the mark does not say who was replaced. It may be on the record of the guest's dead predecessor, which outlasts the outage. The guest would then exit 0, and nothing would restart the stage. It was [fixed later](bugs/replace-leaves-listed-guest.md).

**`first-probe-needs-directory`.** A stage asks gateways whether they can use it only when it is probed. Unless it is a guest, it finds them in the directory. An outage leaves the last verdict standing, but here there is none. Passing with no verdict would let a bad rollout go on. Asking once at the start could keep an early objection, or a pass from before any gateway ran. A fix would ask the gateways that the stage has links with.

## What is left

- A process at a new address, or a gateway with no saved view, waits for the directory.
- A restarted gateway is in nobody's jury. If most restart, every lease lapses, and stages [go on as guests](bugs/guests-dropped-their-results.md).
- Until the directory returns, other gateways do not know of a guest gateway, nor of another cell's guests. `baton status` then shows their predecessors.
- A gateway with streams whose stages have lapsed too waits until those streams have failed, unless their jury returns or another gateway becomes a guest. The directory may return meanwhile, and then they keep their state.
