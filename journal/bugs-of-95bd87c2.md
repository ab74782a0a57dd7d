# What became of the bugs of 95bd87c2

Model testers numbered the bugs that they found in the release, worst first. Each fixed one has a file in [bugs/](bugs), and the README lists the open ones. "Checked" means that another model tester then tried to break the fix on real processes.

| Bugs | Subject | State |
| --- | --- | --- |
| 8.1 | Rulings on machines | Its four scripts pass. The check found two more shapes, which are fixed but unchecked. Three others are open |
| 8.2 to 8.4 | Checks that stop, Llama's penalties, callers' slices | Fixed, unchecked |
| 8.5, 8.6, 11.11 | Moves, calls and tunnels | Fixed and checked. One more shape was then fixed |
| 8.7 | Usage files | Fixed and checked, but for a file that is emptied in place |
| 8.8 | Bills | Fixed and checked |
| 8.9 to 8.11, 11.4, 11.8, 13.3 | Cordons, shares, traces, commands, alerts | Fixed. The check found nine more, which are fixed but unchecked, apart from a host that has long been paused |
| 8.12 | Empty and old disks | Fixed and checked, with one more shape. No fix was found for a snapshot that lists no running gateway. Nobody has yet tried to refute that argument |
| 9.1, 9.3 | Results, and late steps | Fixed. 9.1 is checked. A halt with no peer is open |
| 9.2 | Dead links, and notes | Dead links are fixed and checked. Notes were not reached |
| 9.4 | A late gateway | Fixed for a flood. The script for a shortage of CPU got no valid run |
| 9.5, 11.2 | Healed cuts, and cut-off gateways | Fixed, unchecked |
| 9.6, 9.10, 9.12 | Cut zones, splits, convictions | Shrunk. What is left is open |
| 9.7 to 9.9 | Searches, retries, restored directories | Fixed, and checked in part |
| 9.11 | A guest's old epoch | No fix was found. Nobody has yet tried to refute that argument |
| 10.1 to 10.3 | Keys, memory, free work | Their scripts pass. The check found seven more, of which four are open, one only in part |
| 10.4 to 10.8 | Shares of the proxy, clusters, salts, the store | Fixed, with no new shape tried |
| 11.3, 11.10 | Cells | Fixed, unchecked |
| 11.5 to 11.7 | Juries and guests | Fixed and checked in part, but for a cell's jury and a replaced guest |
| 11.12, 11.13 | Wrong machines and bad requests | 11.12 is fixed and checked. A request now outlives two kills, at the price of the last replica. Six issues stay |
| 12.2 | A paused gateway at peak | Shrunk, and open |
| 13.1, 13.2, 13.5, 13.6 | The figure to scale on, shipped files, the Hub, shares | Fixed, mostly unchecked. A stopped stream's rebuild was not reached |
| 13.4, 14.1 to 14.3 | The page, the audit and the tests | Fixed in part |
| 11.1, 11.9, 11.14, 11.15, 12.1, 12.3 to 12.6, 13.7 | Memory, waits, and contradictions in the manual | Not reached |

The fixes caused at least a dozen new bugs, which their checks found. Most came from a fix that added a rule of its own to guess with: which lines are keys, when a fleet follows a directory, whom a vote waits for.
