package openai

import (
	"bufio"
	"net/http"
	"strings"
	"testing"
)

// resumeOf returns a request that resumes a long stream after its first token, and its cursor.
func resumeOf(f *front) (body, cursor string) {
	f.t.Helper()
	const long = everything + `,"max_tokens":100000,"ignore_eos":true`
	reply := f.post(ask(long))
	defer reply.Body.Close()
	lines, event := bufio.NewReader(reply.Body), ""
	for !strings.HasSuffix(event, "\n\n") {
		line, err := lines.ReadString('\n')
		if err != nil {
			f.t.Fatal(err)
		}
		event += line
	}
	event = strings.TrimSpace(event)
	return askf(long+`,"seen_token_ids":%v`, summarize(f.t, event).tokens), cursorLine.FindStringSubmatch(event)[1]
}

func TestAFullServerTakesAllTheStreamsOfAnother(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	lost, full := c.front(), c.front(withLimit(64))
	streams := fill(full.connections.requests.common, full.access.anonymous)
	for range 8 { // they claim to be resumes, and never send their bodies
		full.dial(from("key\r\n"+cursorHeader+": x", postHeader(1000)+"{"))
	}
	for i := range streams {
		body, cursor := resumeOf(lost)
		if status := full.post(body, cursorHeader, cursor).StatusCode; status != http.StatusOK {
			t.Fatalf("resume %d of %d got %d", i+1, streams, status)
		}
	}
}

func TestAResumeIsParsedWhileNewRequestsHaveEveryTurn(t *testing.T) {
	t.Parallel()
	f := newCluster(t).start(1).front()
	body, cursor := resumeOf(f)
	for range turnsPerLane {
		done, err := f.bodies.parsing.await(t.Context(), &account{tally: newTally()}, largeBodies)
		if err != nil {
			t.Fatal(err)
		}
		defer done()
	}
	resume := from("key\r\n"+cursorHeader+": "+cursor, postOf(body+strings.Repeat(" ", smallBody)))
	wantSame(t, f.answer(f.dial(resume)).StatusCode, http.StatusOK)
}

func TestThePulseAnswersACrowdAndKeepsItsFirstListener(t *testing.T) {
	t.Parallel()
	f := newCluster(t).front(withLimit(64))
	listen := func() *bufio.Scanner {
		reply := f.answer(f.dial("GET /pulse HTTP/1.1\r\nHost: localhost\r\n\r\n"))
		wantSame(t, reply.StatusCode, http.StatusOK)
		return bufio.NewScanner(reply.Body)
	}
	first := listen()
	wantSame(t, []bool{first.Scan(), first.Scan()}, []bool{true, true})
	for range 200 {
		wantSame(t, listen().Scan(), true)
	}
	await(t, "the crowd to be within its part", func() bool { return f.Stats().Connections <= 64/16 })
	f.gateway.Drain()
	for !strings.Contains(first.Text(), `"draining":true`) {
		if !first.Scan() {
			t.Fatal("the first listener was cut off")
		}
	}
}
