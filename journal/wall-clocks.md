# Telling a cursor's age when wall clocks differ

**The problem.** A cursor is privileged for two minutes, and a ticket counts for as long. Each was compared with the wall clock of the gateway that took it. A model tester built a gateway whose `time.Now` was three minutes ahead. When the other gateway was killed, a full one refused its 4 streams until they failed. After a plain drain, 12 requests were billed as 17. The manual said that clocks need not agree.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| State the two minutes as an assumption, and warn | The bills stay wrong |
| Drop the age, and rely on the counts of resumes | The counts are forgotten every two minutes, so one paid request would buy free work for ever |
| One time for the cluster, from the directory or from the oldest gateway | Some process must jump to it, as when two gateways start together or a split heals, and the cursors that it has just issued expire. The directory may be down. Gateways of ea9b975e would not follow it |
| Put each gateway's clock in its record | A reader cannot tell when a record was written, and the record is gone just when it is needed |
| **Know every gateway's clock, and take a date as recent if any says so** | Chosen. The cursor's format does not change |

Every 2 s a gateway trades what it knows with one random partner. If the partner lacked its clock, it tells all the rest. The partners are the other gateways and three stages. The stages are there because a lone gateway may be replaced by one on another machine. A clock that is set is known by both its times for 13 minutes, which outlasts a batch stream's cursor.

**The proxy had the same fault.** It dated tickets by its own clock, and threw away a client's ticket that looked old to it. It now goes by the `time` in the gateways' pulses.

## Results

| Shape, with a clock 3 minutes ahead | ea9b975e | Now |
| --- | --- | --- |
| 8 streams on two full gateways, and one is killed | 4 fail | All complete |
| 12 requests, and a gateway drains | Billed as 17 | Billed as 12 |

## Costs and what remains

- Each distinct clock gives an old cursor another window of four minutes in which it is privileged. The counts of resumes still bound that.
- A gateway makes one short connection every 2 s, and copies its view to choose the partner. That was not measured.
- A gateway whose clock is set, and that dies within the next 2 s, leaves cursors that nobody can date.
- A caller that writes its own ticket must be within two minutes of some gateway. So must the Go client with one URL, for a request that it sends before its first pulse.
- A usage record's day is that of the gateway that accepted the request.
