# What became of the bugs of 95bd87c2

Model testers numbered the bugs that they found in the release, worst first. Each fixed one has a file in [bugs/](bugs), and the README lists the open ones. "Checked" means that another model tester then tried to break the fix on real processes.

| Bugs | Subject | State |
| --- | --- | --- |
| 8.1 | Rulings on machines | Its four scripts pass. The check found two more shapes, which are fixed but unchecked. So are three others, by keeping every dispute. Voters that have drained or long been gone still have no say |
| 8.2 to 8.4 | Checks that stop, Llama's penalties, callers' slices | Fixed. 8.3 and 8.4 are checked |
| 8.5, 8.6, 11.11 | Moves, calls and tunnels | Fixed and checked. One more shape was then fixed |
| 8.7 | Usage files | Fixed and checked. A file that is emptied in place is fixed, but unchecked |
| 8.8 | Bills | Fixed. The checks found four more wrong bills, which are fixed but unchecked |
| 8.9 to 8.11, 11.4, 11.8, 13.3 | Cordons, shares, traces, commands, alerts | Fixed. Two checks found sixteen more. Open: a long-paused host, a drain just after a peer's death, a cordon that returns before the balancer knows, a hung history disk at a first start, and shares under 100% |
| 8.12 | Empty and old disks | Fixed and checked. A second engineer refuted part of the argument that snapshots have no fix. What is left needs gateways' folders that are new or as old |
| 9.1, 9.3 | Results, and late steps | Fixed. 9.1 is checked. A halt with no peer is open |
| 9.2 | Dead links, and notes | Dead links are fixed and checked. Notes, and bridges over dead links, are unchecked |
| 9.4 | A late gateway | Fixed. The script for a shortage of CPU passed its one run |
| 9.5, 11.2 | Healed cuts, and cut-off gateways | Fixed and checked |
| 9.6, 9.10, 9.12 | Cut zones, splits, convictions | Shrunk. What is left is open. The fix of 9.6 lets several dead links starve resumes, whose script has not been run since the bridges |
| 9.7 to 9.9 | Searches, retries, restored directories | Fixed, and checked in part |
| 9.11 | A guest's old epoch | No fix was found. A second engineer's try ran 16 steps twice |
| 10.1 to 10.3 | Keys, memory, free work | Their scripts pass. The check found seven more, which are fixed but unchecked, apart from one form of heading and relayed prompts |
| 10.4 to 10.8 | Shares of the proxy, clusters, salts, the store | Fixed. The check found two more, which are fixed but unchecked |
| 11.3, 11.10 | Cells | Fixed, unchecked |
| 11.5 to 11.7 | Juries and guests | Fixed and checked in part. A cell's jury is shrunk, and open |
| 11.12, 11.13 | Wrong machines and bad requests | 11.12 is fixed and checked. A request now outlives two kills, at the price of the last replica. Six issues stay |
| 12.2 | A paused gateway at peak | Shrunk, and open |
| 13.1, 13.2, 13.5, 13.6 | The figure to scale on, shipped files, the Hub, shares | Fixed, mostly unchecked. A stopped stream's rebuild was not reached |
| 13.4, 14.1 to 14.3 | The page, the audit and the tests | Fixed in part |
| 11.1, 11.15 | Notes, and stores on a member's disk | Fixed, unchecked |
| 11.9, 12.4 | Tiers and preemption | Three fixed, unchecked. Batch work with `logprobs` and a preempted stream's wait are open |
| 12.3 | Late copies | A fix for slow disks was tried and taken back. The rest was not reached |
| 13.7 | Contradictions in the manual | Y1 to Y7, X11, X14, X17, X20 and X22 are mended. No fresh reader has checked the rest |
| 11.14, 12.1, 12.5, 12.6 | Halts, bursts and other waits | Not reached, or only drafted |

The fixes caused at least a dozen new bugs, which their checks found. Most came from a fix that added a rule of its own to guess with: which lines are keys, when a fleet follows a directory, whom a vote waits for.
