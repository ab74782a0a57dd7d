package cli

// This file has what "baton COMMAND --help" prints between a command's summary and its flags.
// kong wraps each paragraph, and leaves indented lines as they are.

const conventionsHelp = `Serve a model as a pipeline of processes that can join, leave, die or move in mid-generation.

Most flags can also come from the environment: --step-delay is BATON_STEP_DELAY. A variable that looks like a typo,
such as BATON_ZOEN, is an error. A command exits 1 if it fails, with the cause on its last line, and 2 if its command
line is wrong.

The commands for any cluster find one of "baton up" by --dir, and any other by --directory, with its --key and --tls.
If BATON_DIRECTORY names one cluster while "up" runs another, say which on the command line. These commands, "stage" and
"gateway" find the key that "up" has made. On macOS that needs --dir, so give --key .baton/key with --directory.`

func (*upCommand) Help() string {
	return `It allows up to 7 members, 256 gateways and 4,000 stages. Their logs go to the folder "logs" in --dir, and are
never rotated. A process that crashes is restarted within 10 s, always with the release that "up" was started from.

SIGINT or SIGTERM stops everything. With --usage, gateways get up to 11 s to save their records. SIGHUP is passed to
the gateways.

"baton start", "move", "drain" and "scale" change this cluster, and wait until that is done. Ctrl-C stops their
waiting, but not the change.`
}

func (*moveCommand) Help() string {
	return `If the new process ends, the old one stays, and this command exits 1.`
}

func (*scaleCommand) Help() string {
	return `It exits 1 if a new stage fails or a drain times out. The other stages still start.`
}

const nodeHelp = `

Ctrl-C drains it too, and a second Ctrl-C ends it at once. SIGHUP does not end it. It exits 0 only when it was drained
or replaced. If it loses its name during a pause, it takes the next free one. If you gave it that name, it exits 1
instead, unless it is draining.`

func (*gatewayCommand) Help() string {
	return `While it drains, it hands resumable streams to other gateways, and finishes the rest. At --drain-timeout it
fails what is left.` + nodeHelp
}

func (*stageCommand) Help() string {
	return `While it drains, it hands on its generations, its cached prefixes and the results that resumes may need. It waits
for a copy for up to four minutes while that advances, and for 15 s if it does not. A frozen gateway or an absent
directory can add 30 s. With no peer, it stays until 37 s after its last stream was cut.

At --drain-timeout it delivers what it has computed, which can take as long as a prefill. Its streams go on at a peer,
or wait up to 30 s for one. With no peer, it stays 5 s more, and leaves its results with the gateways.` + nodeHelp + `

It sets GOMAXPROCS=1, GOGC=10 and a GOMEMLIMIT, unless you have. It takes two threads if its engine copies state beside
its calls, and the machine has two cores for each stage of a replica.`
}

func (*drainCommand) Help() string {
	return `A host or a zone is first cordoned, with the checks that "baton cordon --help" describes. A single process gets no
such check.

Under "baton up", this exits 1 if the process crashes or its --drain-timeout passes. The process is killed 15 s after
that timeout.`
}

func (*cordonCommand) Help() string {
	return `It refuses to take the last gateway, or a stage's last replica. Start another, or add --force. A peer counts only
if it answers, and a gateway has found it fit for work.

The processes of a machine that cannot be reached may only be paused, so they count for an hour after their leases end.
Make sure that it is off, and add --force.

If a process or the directory has not answered for 15 s, the command names it and exits 1. The change stays stored, so
run the command again to confirm it. "uncordon" and "share" do the same.

After the last stream has ended, it gives load balancers 2 s to notice. It also waits up to a minute for a client that
is still reading its reply.

Gateways save cordons and shares in their --history folders, and put them back if the directory loses them. That also
works at new addresses, if a gateway keeps its host, URL and key. To reuse such a folder in an unrelated cluster, remove
its jurors/controls-*.json and jurors/view-*.json.`
}

func (*statusCommand) Help() string {
	return `It exits 1 if the directory has no quorum.

Below the processes it shows where the time of the last 10 s went. For that it asks 128 stages, so it needs the nodes'
ports and their --tls setting.

A stage's shares of time are those of its engine, with the engine's own processes. Waits for a core and an engine's
processes are known only on Linux. Each phase of a token is measured alone, so the phases need not add up to the whole.
"Unread" is the wait for a busy or starved process to read a message, or for a lost packet. A link's round trip leaves
out either end's delay in reading.

--json prints the lists "directories", "gateways" and "endpoints" (the stages). Their rows have "name", "pid" and
"state", and may have "reason", "epoch", "live" (running generations) and a gateway's "cell". "controls" has any cordons
and shares, and "needs" the number of processes that each stage needs.`
}

func (*traceCommand) Help() string {
	return `Each gateway keeps its own traces in its --history folder, as gzipped JSON lines with no text and no tokens. This
command asks them all. For a gateway that is down, one with the same folder answers. Otherwise give --history on its
machine.

A gateway that is killed loses its last 200 ms of records, or about 30 s if its machine lost power. Its requests show as
"interrupted". Each damaged spot in a file loses 200 ms too. The command names that file, and exits 1 if the story or its
end is missing.

If the disk hangs or is full, requests go on. Up to 65,536 records wait in memory, where this command finds them. The
rest are dropped, and it says so. A gateway's exit waits 3 s for the disk.

Leave *.pulse files out of a backup of the folder. The live page would report a restored one as a crash.`
}

func (*usageCommand) Help() string {
	return `It reads *.jsonl* at any depth, and lists the files that it passes over. It skips and counts lines that a crash
tore. Any other bad line is an error that names its file and number. Past 600,000 lines, it needs 52 bytes for each
in $TMPDIR.

A resumed request has several lines. To sum them yourself, do this for each "id":

	1. Keep the line with the most output_tokens, and on a tie the completed one.
	2. Among the lines that have any output, take the highest tier and the fewest
	   cached_tokens. No position that any line computed counts as cached.
	3. Take the key from a line without key_unknown.
	4. If the request ended early with no output, bill only the computed positions,
	   as its prompt. Bill nothing if it failed.`
}

func (*benchCommand) Help() string {
	return `It exits 1 if a request failed or was wrong, or no token came. Its report has:

	refused      429 or 503 at every try. This is not counted as failed.
	failed       An error, an early ending, no gateway, or 60 s with no token.
	wrong        A token that the model does not give.
	cancelled    Includes the clients that hang up at the end of the run.
	goodput      Tokens a second, less those of requests that went on to fail.
	cached       Prompt tokens that the cluster reported as cached_tokens.
	first token  Counted from when the try was due, so a late sender hides nothing.
	extra wait   The time between tokens, less the model's step delays.

Checking an answer costs as much as computing it, so a random sample is checked after the run. An inexact model has only
its counts and endings checked. At most 100,000 clients run at once.

--trace reads these formats, with up to 30 million rows over 90 days:

	Azure's CSV       TIMESTAMP, ContextTokens, GeneratedTokens
	BurstGPT's CSV    Timestamp in seconds, Request tokens, Response tokens
	Mooncake's JSON   timestamp in ms, input_length, output_length,
	                  hash_ids for each 512 tokens
	Bailian's JSON    The same and chat_id, with timestamp in seconds
	                  and hash_ids for each 16 tokens

Equal hash ids give equal tokens. Times with no seconds are spread over their minute. A row with no output asks for one
token, and BurstGPT's rows with no prompt are left out.`
}

func (*chaosCommand) Help() string {
	return `It injects one fault at a time, and none takes a stage's last healthy peer. A seed repeats the faults, though not
their timing. A kill lasts 1.5 s, and a freeze or a cut 3 s. "neighbours" kills adjacent stages, and "heir" a stage and
then its busiest peer. In the JSON, worst_extra_ms is the longest extra wait of any stream after each fault.

It exits 1, and keeps the logs and the record, if:

	- a request failed or was wrong, or the audit found a violation;
	- a process crashed, or did not serve within a minute of its fault;
	- a generation was held 10 s after its client left;
	- memory, descriptors or goroutines grew by over 20%, in 10 minutes or more.`
}

func (*auditCommand) Help() string {
	return `The records have output token ids, and no prompts. The command exits 1 if there is a violation, if a record is
missing, damaged or empty, or if a fault fits no process. A violation that is shorter than --tolerance can go unseen.

Without --faults, a stage that was given up must have recorded a pause or a cut of its own, unless you pass --partial.
The 5 s promise is not checked, and a gateway that was frozen for 30 s counts as hung.

With --faults, one of them must explain each step that ran again. It does so only if it names the stage that had the
result, lasted a --permit, and was not over before the step began. A fault of a gateway, or of everything, explains
none. A record may not end over 5 s before its process did, unless that was killed. Each fault has these fields:

	pid or name  The process. Leave both out for a fault that hit everything.
	at, until    RFC 3339 times with their zone, also as date --rfc-3339=ns or %z
	             writes them. A kill has no until.
	cut          The fault was in the network. For a cut between a stage and a
	             gateway, name the stage. If others still reached it, leave out
	             a cut of under 3 s, which must cost no step.
	covered      A healthy peer was left, so the 5 s promise applies.

A stage that did not fail must keep its results for a resume that comes within 37 s, or leave them to a peer or the
gateways. A wait is followed into the stream's resume, if that comes within 5 s. docs/known-issues.md lists what the
audit misses.`
}
