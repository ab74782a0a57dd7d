package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A fault is VERB-TARGET. Targets: stage, machine (a replica's stages), gw, proxy, dir (one member), quorum (two),
// directory (all three), column (all holders of a stage), stages, gateways, box (a member, a gateway and a replica),
// zone (its stages, gateways and member) or cluster.
var faultSets = map[string]string{
	"stage":    "kill-stage,kill-stage,kill-machine,pause-stage,pause-machine,drain-stage,drain-machine,move-stage,cut-stage,cut-machine",
	"gentle":   "drain-stage,drain-machine,move-stage,move-machine,drain-gw,drain-proxy",
	"gateway":  "kill-gw,pause-gw,drain-gw,cut-gw,unplug-gw",
	"dir":      "kill-dir,pause-dir,cut-dir,drain-dir",
	"net":      "link-stage,oneway-stage,nodir-stage,nogw-stage,reset-stage,reset-gw,lossy-stage,nodir-gw",
	"proxy":    "kill-proxy,pause-proxy,drain-proxy",
	"quorum":   "kill-quorum,pause-quorum",
	"zone":     "kill-zone,cutkill-zone,pause-zone,cut-zone,unplug-zone,flap-zone",
	"cordon":   "cordon-machine,cordon-zone,evict-machine",
	"compound": "drain+pause-stage,drain+cut-stage,drain+nodir-stage,drain+kill-stage,move+pause-stage,move+nodir-stage,move+kill-stage,move+killnew-stage,move+pausenew-stage,move+drainnew-stage,pause+move-stage,drain+pause-gw,drain+cut-gw,drain+nodir-gw",
	"engine":   "hang-stage,spin-stage,hangcopy-stage,slowcall-stage,slowcopy-stage,failcall-stage,failcopy-stage,crash-stage",
	"disk":     "rot-stage,rot-machine,rot-column,truncate-machine,fulldisk-stage,baddisk-stage,slowdisk-stage,hungdisk-stage,hungdisk-machine",
	"slow":     "slowcall-stage,slowengine-stage",
}

var tables atomic.Int32

func between(r *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(r.Int64N(int64(high-low)+1))
}

func where(nodes []*node, fit func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return !fit(n) })
}

func (c *cluster) well(n *node) bool {
	return !n.busy && time.Since(n.wellSince) > *settle && !n.proc.exited()
}

func (c *cluster) reserve(n *node) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	was := n.busy
	n.busy = true
	return !was
}

func (c *cluster) release(nodes []*node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range nodes {
		n.busy, n.wellSince = false, time.Now()
	}
}

func needsDirectory(kind string) bool {
	return strings.Contains(kind, "move") || strings.HasPrefix(kind, "cordon") || strings.HasPrefix(kind, "evict")
}

// choose reserves a fault's victims. It leaves a well peer of each stage, a gateway, a proxy and two members, unless the fault is an outage.
func (c *cluster) choose(r *rand.Rand, kind string) (victims []*node) {
	verb, target, _ := strings.Cut(kind, "-")
	c.mu.Lock()
	defer c.mu.Unlock()
	one := pick(r, c.stages...)
	if *onlyStage >= 0 {
		one = c.stages[one.replica**depth+*onlyStage]
	}
	inner := slices.Concat(c.gateways, c.stages)
	if *noDirectory == "" {
		inner = append(inner, c.dirs...)
	}
	switch target {
	case "stage":
		victims = []*node{one}
	case "machine": // an operator's command takes the machine's gateway too
		victims = where(inner, func(n *node) bool {
			return n.host == one.host && (n.role == "stage" || verb == "cordon" || verb == "evict")
		})
	case "gw":
		victims = []*node{pick(r, c.gateways...)}
	case "proxy":
		victims = []*node{pick(r, c.proxies...)}
	case "dir":
		victims = []*node{pick(r, c.dirs...)}
	case "quorum":
		spared := pick(r, c.dirs...)
		victims = where(c.dirs, func(n *node) bool { return n != spared })
	case "directory":
		victims = c.dirs
	case "column":
		victims = where(c.stages, func(n *node) bool { return n.stage == one.stage })
	case "stages":
		victims = c.stages
	case "gateways":
		victims = c.gateways
	case "cluster":
		victims = inner
	case "box":
		victims = where(inner, func(n *node) bool { return n.host == one.host || n.name == fmt.Sprint("directory/", one.replica) })
	case "zone":
		victims = where(inner, func(n *node) bool { return n.zone == one.zone && (n.role != "directory" || !needsDirectory(kind)) })
	default:
		must(fmt.Errorf("no target %q", target))
	}
	if c.away && needsDirectory(kind) {
		return nil
	}
	for _, v := range victims {
		peers := where(c.all, func(n *node) bool {
			return n.role == v.role && n.stage == v.stage && !slices.Contains(victims, n) && c.well(n)
		})
		spare := map[string]int{"stage": 1, "proxy": 1, "gateway": *spareGateways, "directory": 2}[v.role]
		if v.busy || v.proc.exited() || len(peers) < spare && !everyPeer(target) && target != "quorum" && target != "directory" && (verb != "move" || *replicas > 1) {
			return nil
		}
	}
	for _, v := range victims {
		v.busy = true
	}
	if needsDirectory(kind) {
		c.usingDirectory++
	}
	return victims
}

func ips(nodes []*node) string {
	var list []string
	for _, n := range nodes {
		list = append(list, n.ip)
	}
	return "{ " + strings.Join(list, ", ") + " }"
}

// filter applies nft rules for a while, to all packets that this namespace routes or sends.
func filter(hold time.Duration, rules ...string) {
	name, body := fmt.Sprint("f", tables.Add(1)), strings.Join(rules, "\n")
	must(sh(fmt.Sprintf("nft -f - <<E\ntable ip %s {\nchain f {\ntype filter hook forward priority 0\n%s\n}\nchain i {\ntype filter hook input priority 0\n%[2]s\n}\nchain o {\ntype filter hook output priority 0\n%[2]s\n}\n}\nE", name, body)))
	time.Sleep(hold)
	must(sh("nft delete table ip " + name))
}

func both(a, b, verdict string) []string {
	return []string{"ip saddr " + a + " ip daddr " + b + " " + verdict, "ip saddr " + b + " ip daddr " + a + " " + verdict}
}

// injection is one fault in progress.
type injection struct {
	*cluster
	Fault
	r             *rand.Rand
	victims       []*node
	others, inner []*node // all but the victims, and those less the proxies
	me            string
	hold          time.Duration
}

func (j *injection) each(do func(n *node, p *proc)) {
	var wg sync.WaitGroup
	for _, n := range j.victims {
		wg.Go(func() { do(n, j.current(n)) })
	}
	wg.Wait()
}

// leave waits for a process that has been drained or replaced.
func (j *injection) leave(n *node, p *proc) {
	began := time.Now()
	select {
	case <-p.done:
		if _, err := os.Stat(file(fmt.Sprint("failures-", p.pid))); p.code != 0 && err != nil {
			rec.note("bad-exit", "%s: %s pid %d exited with %d", j.Kind, n.name, p.pid, p.code)
		} else if took := time.Since(began); took > 45*time.Second && n.role == "stage" { // it keeps a lost gateway's results for 37 s
			rec.note("slow-drain", "%s: %s took %v", j.Kind, n.name, took)
		}
	case <-time.After(90 * time.Second):
		rec.note("stuck-drain", "%s: %s pid %d has not left after 90 s", j.Kind, n.name, p.pid)
		j.signal(p, syscall.SIGKILL)
		<-p.done
	}
}

// cut parts the victims from the cluster, and if unplugged from clients and proxies too.
func (j *injection) cut(hold time.Duration, unplugged bool) {
	rules, hit := both(j.me, ips(j.inner), "drop"), Hit{How: "cut", From: now()}
	if unplugged {
		rules = append(both(j.me, ips(j.others), "drop"), both(j.me, clientIP, "drop")...)
	}
	if len(j.victims) > 1 && slices.ContainsFunc(j.victims, func(n *node) bool { return n.role == "gateway" }) {
		hit.How = "split"
	}
	filter(hold, rules...)
	for _, n := range j.victims {
		hit.Pid, hit.To = j.current(n).pid, now()
		rec.add(func(r *Record) { r.Hits = append(r.Hits, hit) })
	}
}

// compound plays A+B, which is B during A at the same node. B ends in "new" if it hits the successor.
func (j *injection) compound(first, second string) {
	n := j.victims[0]
	old := j.current(n)
	meanwhile := func(p *proc) {
		time.Sleep(between(j.r, 20*time.Millisecond, 400*time.Millisecond))
		switch strings.TrimSuffix(second, "new") {
		case "pause":
			j.signal(p, syscall.SIGSTOP)
			time.Sleep(j.hold)
			j.signal(p, syscall.SIGCONT)
		case "kill":
			j.signal(p, syscall.SIGKILL)
		case "drain":
			j.signal(p, syscall.SIGTERM)
		case "cut":
			j.cut(j.hold, false)
		case "nodir":
			filter(j.hold, both(j.me, ips(j.dirs), "drop")...)
		}
	}
	switch first {
	case "drain":
		j.signal(old, syscall.SIGTERM)
		if meanwhile(old); second != "kill" {
			j.leave(n, old)
		}
		<-old.done
		j.start(n, false)
	case "move":
		j.expect(old)
		next := j.start(n, true)
		if strings.HasSuffix(second, "new") {
			meanwhile(next)
		} else {
			meanwhile(old)
		}
		if second == "killnew" || second == "drainnew" {
			<-next.done
			j.signal(old, syscall.SIGTERM)
			j.leave(n, old)
			j.start(n, false)
		} else if second != "kill" {
			j.leave(n, old)
		}
	case "pause": // and move
		j.expect(old)
		j.signal(old, syscall.SIGSTOP)
		j.start(n, true)
		time.Sleep(j.hold)
		j.signal(old, syscall.SIGCONT)
		if !await(90*time.Second, old.exited) { // with 1, if it had lost its name
			j.leave(n, old)
		}
	}
}

// cordon takes a machine or a zone out as an operator does. To evict is `baton drain --host`.
func (j *injection) cordon(evict bool) {
	place := []string{"--host", j.victims[0].host}
	if strings.HasSuffix(j.Kind, "-zone") {
		place = []string{"--zone", fmt.Sprint("z", j.victims[0].zone)}
	}
	command := "cordon"
	if evict {
		command = "drain"
		j.each(func(_ *node, p *proc) { j.expect(p) })
	}
	_, err := j.operate(100*time.Second, append([]string{command}, place...)...)
	if err != nil {
		rec.note("command", "baton %s %v: %v", command, place, err)
	}
	out := Fault{Nodes: j.Nodes, From: now()}
	if evict {
		j.each(func(n *node, p *proc) { j.signal(p, syscall.SIGTERM); <-p.done; j.start(n, false) })
	}
	time.Sleep(j.hold)
	if out.To = now(); err == nil {
		rec.add(func(r *Record) { r.Cordons = append(r.Cordons, out) })
	}
	if !await(30*time.Second, func() bool {
		_, err = j.operate(10*time.Second, append([]string{"uncordon"}, place...)...)
		return err == nil
	}) {
		rec.note("command", "baton uncordon %v: %v", place, err)
	}
}

func (j *injection) simple(verb string) {
	r, hold, me, inner := j.r, j.hold, j.me, ips(j.inner)
	kill := func(_ *node, p *proc) { j.signal(p, syscall.SIGKILL); <-p.done }
	pause := func(hold time.Duration) {
		j.each(func(_ *node, p *proc) { j.signal(p, syscall.SIGSTOP); time.Sleep(hold); j.signal(p, syscall.SIGCONT) })
	}
	switch verb {
	case "kill", "wipe":
		j.each(kill)
		time.Sleep(hold)
		j.each(func(n *node, _ *proc) {
			if verb == "wipe" {
				os.RemoveAll(file("data-" + n.short()))
			}
			j.start(n, false)
		})
	case "pause":
		pause(hold)
	case "stutter":
		for range 3 + r.IntN(4) {
			pause(between(r, 30*time.Millisecond, 400*time.Millisecond))
			time.Sleep(between(r, 5*time.Millisecond, 300*time.Millisecond))
		}
	case "drain":
		j.each(func(n *node, p *proc) {
			j.signal(p, syscall.SIGTERM)
			j.leave(n, p)
			time.Sleep(hold / 4)
			j.start(n, false)
		})
	case "move":
		j.each(func(n *node, p *proc) { j.expect(p); j.start(n, true); j.leave(n, p) })
	case "cordon", "evict":
		j.cordon(verb == "evict")
	case "slowcall", "slowengine", "hang", "hangcopy", "slowcopy", "failcall", "failcopy", "crash", "spin":
		j.each(func(_ *node, p *proc) { j.troubleEngine(p, verb) })
	case "rot", "truncate":
		j.each(func(_ *node, p *proc) { damageStore(p, verb == "truncate") })
		time.Sleep(time.Second)
	case "fulldisk", "baddisk", "slowdisk", "hungdisk":
		j.each(func(_ *node, p *proc) { j.troubleDisk(p, verb) })
	case "cut", "unplug":
		j.cut(hold, verb == "unplug")
	case "flap":
		for range 3 + r.IntN(3) {
			j.cut(between(r, 100*time.Millisecond, 1200*time.Millisecond), false)
			time.Sleep(between(r, 100*time.Millisecond, 1200*time.Millisecond))
		}
	case "cutkill": // as in a loss of power: nobody hears of the exit
		killer := time.AfterFunc(100*time.Millisecond, func() { j.each(kill) })
		j.cut(hold+200*time.Millisecond, true)
		killer.Stop()
		j.each(func(n *node, p *proc) { kill(n, p); j.start(n, false) })
	case "noclient": // a gateway loses only its clients and proxies
		filter(hold, append(both(me, ips(j.proxies), "drop"), both(me, clientIP, "drop")...)...)
	case "oneway":
		filter(hold, both(me, inner, "drop")[r.IntN(2)])
	case "nodir": // for a member: from the other members only
		filter(hold, both(me, ips(where(j.dirs, func(n *node) bool { return n != j.victims[0] })), "drop")...)
	case "split": // from all other stages, and not from gateways or the directory
		filter(hold, both(me, ips(where(j.inner, func(n *node) bool { return n.role == "stage" })), "drop")...)
	case "nogw":
		g := pick(r, j.gateways...)
		j.Other = g.name
		filter(hold, both(me, g.ip, "drop")...)
	case "link": // to the next stage, or the one before, of the same replica
		v := j.victims[0]
		other := j.stages[v.replica**depth+v.stage+map[bool]int{true: -1, false: 1}[v.stage == *depth-1]]
		j.Other = other.name
		filter(hold, both(me, other.ip, "drop")...)
	case "reset":
		filter(30*time.Millisecond, both(me, inner, "meta l4proto tcp reject with tcp reset")...)
	case "lossy":
		filter(hold, both(me, inner, "numgen random mod 100 < 5 drop")...)
	default:
		must(fmt.Errorf("no fault %q", j.Kind))
	}
}

func (c *cluster) newInjection(r *rand.Rand, kind string, victims []*node) *injection {
	j := &injection{cluster: c, Fault: Fault{Kind: kind, From: now()}, r: r, victims: victims, me: ips(victims), hold: *fixedHold}
	for _, n := range victims {
		j.Nodes = append(j.Nodes, n.name)
	}
	j.others = where(c.all, func(n *node) bool { return !slices.Contains(victims, n) })
	j.inner = where(j.others, func(n *node) bool { return n.role != "proxy" })
	if j.hold == 0 {
		j.hold = pick(r, between(r, 60*time.Millisecond, 500*time.Millisecond), between(r, 500*time.Millisecond, 2500*time.Millisecond), between(r, 2500*time.Millisecond, *longest))
	}
	return j
}

func (c *cluster) inject(r *rand.Rand, kind string, victims []*node) {
	j := c.newInjection(r, kind, victims)
	verb, _, _ := strings.Cut(kind, "-")
	if first, second, two := strings.Cut(verb, "+"); two {
		j.compound(first, second)
	} else {
		j.simple(verb)
	}
	j.To = now()
	j.each(func(n *node, _ *proc) {
		back := func() bool {
			if c.current(n).exited() { // as a supervisor would
				time.Sleep(time.Second)
				c.start(n, false)
			}
			return c.serving(n)
		}
		if !await(60*time.Second, back) {
			rec.note("no-return", "%s is not serving 60 s after %s", n.name, kind)
		}
	})
	j.Back = now()
	rec.add(func(r *Record) { r.Faults = append(r.Faults, j.Fault) })
	c.release(victims)
	if c.mu.Lock(); needsDirectory(kind) {
		c.usingDirectory--
	}
	c.mu.Unlock()
}

// nemesis injects faults until the context ends, and returns when all have healed.
func (c *cluster) nemesis(ctx context.Context) {
	var kinds []string
	for name := range strings.SplitSeq(*faults, ",") {
		if set, ok := faultSets[name]; ok {
			kinds = append(kinds, strings.Split(set, ",")...)
		} else if name != "" && name != "none" {
			kinds = append(kinds, name)
		}
	}
	var wg sync.WaitGroup
	for i := range *overlap {
		wg.Go(func() {
			r := rand.New(rand.NewPCG(*seed, uint64(1000+i)))
			for time.Sleep(3 * time.Second); len(kinds) > 0 && ctx.Err() == nil; {
				time.Sleep(between(r, 0, 2**gap))
				for try := 0; try < 50 && ctx.Err() == nil; try++ {
					kind := pick(r, kinds...)
					if victims := c.choose(r, kind); victims != nil {
						c.inject(r, kind, victims)
						break
					}
					time.Sleep(20 * time.Millisecond)
				}
			}
		})
	}
	wg.Wait()
}

// directoryOutages kills, pauses or cuts off all members, again and again, as -nodir says.
func (c *cluster) directoryOutages(ctx context.Context) {
	first, second, ok := strings.Cut(*noDirectory, ",")
	if !ok {
		return
	}
	away, err := time.ParseDuration(first)
	must(err)
	back, err := time.ParseDuration(second)
	must(err)
	set := func(away bool) bool { c.mu.Lock(); defer c.mu.Unlock(); c.away = away; return c.usingDirectory == 0 }
	r := rand.New(rand.NewPCG(*seed, 999))
	for time.Sleep(2 * time.Second); ctx.Err() == nil; await(back, func() bool { return ctx.Err() != nil }) {
		await(time.Minute, func() bool { return set(true) })
		verb := pick(r, "kill", "pause", "cut")
		j := c.newInjection(r, verb+"-directory", c.dirs)
		j.hold = away
		j.simple(verb)
		j.To = now()
		rec.add(func(r *Record) { r.Faults = append(r.Faults, j.Fault) })
		await(30*time.Second, func() bool { return c.serving(c.dirs[0]) })
		set(false)
	}
}

// killLinks parts a gateway from one other machine after another. It reserves neither, so other faults strike both ends and the link's carrier.
func (c *cluster) killLinks(ctx context.Context, number int) {
	r := rand.New(rand.NewPCG(*seed, uint64(2000+number)))
	for time.Sleep(3 * time.Second); ctx.Err() == nil; time.Sleep(between(r, 0, time.Second)) {
		g := c.gateways[number%len(c.gateways)]
		one := pick(r, where(c.stages, func(n *node) bool { return n.host != g.host })...)
		how := pick(r, strings.Split(*deadHow, ",")...)
		j := c.newInjection(r, "dead"+how+"-machine", where(c.stages, func(n *node) bool { return n.host == one.host }))
		j.Other = g.name
		switch hold := between(r, 3*time.Second, 10*time.Second); how {
		case "link":
			filter(hold, both(j.me, g.ip, "drop")...)
		case "cable": // for all processes of the two machines
			filter(hold, both(ips(where(c.all, func(n *node) bool { return n.host == one.host })), ips(where(c.all, func(n *node) bool { return n.host == g.host })), "drop")...)
		case "route":
			filter(hold, both(j.me, g.ip, "reject with icmp host-unreachable")...)
		case "often":
			filter(hold, both(j.me, g.ip, "numgen random mod 100 < 40 drop")...)
		case "large":
			filter(hold, both(j.me, g.ip, "meta length > 600 drop")...)
		default:
			must(fmt.Errorf("no dead link %q", how))
		}
		j.To, j.Back = now(), now()
		rec.add(func(r *Record) { r.Faults = append(r.Faults, j.Fault) })
	}
}

func (c *cluster) expect(p *proc) { c.mu.Lock(); p.expected = true; c.mu.Unlock() }
