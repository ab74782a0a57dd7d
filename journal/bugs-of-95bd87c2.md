# What became of the bugs of 95bd87c2

Model testers numbered the bugs that they found in the release, worst first. Each fixed one has a file in [bugs/](bugs), and the README lists the open ones. "Checked" means that another model tester then tried to break the fix on real processes.

| Bugs | Subject | State |
| --- | --- | --- |
| 8.1 | Rulings on machines | Its scripts pass. Three checks found about ten more shapes, most of them fixed. A wrong pair can still outvote a sound machine whose peers have long been gone |
| 8.2 to 8.4 | Checks that stop, Llama's penalties, callers' slices | Fixed and checked. An idle engine's checks were then fixed, unchecked |
| 8.5, 8.6, 11.11 | Moves, calls and tunnels | Fixed and checked. One more shape was then fixed |
| 8.7 | Usage files | Fixed and checked. Tried and failed: a folder that is moved to another disk across a gateway's exit |
| 8.8 | Bills | Fixed and checked. The checks found six more wrong bills, which are fixed and checked too |
| 8.9 to 8.11, 11.4, 11.8, 13.3 | Cordons, shares, traces, commands, alerts | Fixed. Four checks found over twenty more. Open: a paused host that every gateway has forgotten, and the remainder of shares under 100% |
| 8.12 | Empty and old disks | Fixed and checked. A second engineer refuted part of the argument that snapshots have no fix. What is left needs gateways' folders that are new or as old |
| 9.1, 9.3 | Results, halts and late steps | Fixed and checked. Open: a halt with results too large to leave with gateways, and a retry that is behind a moved or late resume |
| 9.2 | Dead links, and notes | Fixed and checked. Open: a stage that no witness can carry to a resume's gateway |
| 9.4 | A late gateway | Fixed. The script for a shortage of CPU passed its one run |
| 9.5, 11.2 | Healed cuts, and cut-off gateways | Fixed and checked |
| 9.6, 9.10, 9.12 | Cut zones, splits, thin cables, convictions | Convictions, starved resumes and a zone's own steps are fixed. Tried and failed: thin cables. Splits and other zones' steps are shrunk, and the rest only argued |
| 9.7 to 9.9 | Searches, retries, restored directories | Fixed, and checked in part. Open: a retry at another proxy beside a silent gateway |
| 9.11 | A guest's old epoch | No fix was found. A second engineer's try ran 16 steps twice |
| 10.1 to 10.3 | Keys, memory, free work | Fixed and checked. Open: a heading in the very form of a key, and relayed streams' copies of a document |
| 10.4 to 10.8 | Shares of the proxy, clusters, salts, the store | Fixed and checked. Not reached: a moved gateway that takes another fleet for its own |
| 11.3, 11.10 | Cells | Fixed, and checked with shrunken cells |
| 11.5 to 11.7 | Juries and guests | Fixed and checked in part. Open: a cell's jury, and a lone machine in an outage. Not reached: stages that pause in an outage |
| 11.12, 11.13 | Wrong machines and bad requests | 11.12 is fixed and checked. Bystanders and three copies are fixed. Tried and failed: late crashes and hung calls. Six issues stay |
| 11.1, 11.15 | Notes, and stores on a member's disk | Fixed and checked |
| 11.9, 12.4 | Tiers and preemption | Fixed, but for a preempted stream's wait |
| 11.14 | A halt and a hung call | Fixed, and checked only by random runs |
| 12.1 | Bursts | Fixed for requests that can still wait, and checked in part |
| 12.2 | A paused gateway at peak | Shrunk, and open |
| 12.3, 12.6 | Late copies, and other waits | Cached prefixes, long calls and untold progress are fixed. Import errors and held prefixes are shrunk. Tried and failed: slow disks. The rest is open |
| 12.5 | Outages, tokenizers and parsers | Open. A fix for a hung parser was taken back, since it starved streams |
| 13.1, 13.2, 13.4 to 13.6 | The figure to scale on, shipped files, the page, the Hub, shares | Their scripts pass, and the page and shares are checked. Open: the page after a loss of power, plain prompts' versions, and an idle client's hold on a drain |
| 13.7 | Contradictions in the manual | Mended. A fresh reader then checked the README, the guarantees and the changelog, and found six open bugs that only the journal admitted |
| 14.1 to 14.3 | The audit and the tests | The audit asks a stage for its own account, and the simulator's waivers are gone. Both are unchecked on the release's cases. `TestAHolderWhoseNameASecondClusterHasGoesOnAsAGuest` fails when it is starved of CPU |

The fixes caused about twenty new bugs, which their checks found. Most came from a fix that added a rule of its own to guess with: which lines are keys, when a fleet follows a directory, whom a vote waits for, when a parser may be hung.
