package openai

import (
	"bufio"
	"crypto/rand"
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"
)

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // for the pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// settledBytes waits until the heap stops shrinking. The stages are in it too, and free what has ended a little later.
func settledBytes() int {
	for {
		before := liveBytes()
		time.Sleep(1500 * time.Millisecond)
		if after := liveBytes(); after > before-64<<10 {
			return after
		}
	}
}

func postTo(path, body string) string {
	return strings.Replace(postOf(body), "/v1/completions", path, 1)
}

// These measure the heap, so they run alone. A shared stream takes only 32 KiB that nobody reads.
// The replies are large, since the heap also has some 500 KB of buffers that come and go.

func TestAnUnreadReplyIsNotKeptAsJSON(t *testing.T) {
	f := newCluster(t).start(1).front()
	for _, request := range []string{
		postTo(tokenizePath, askf(`"prompt":%v,"return_token_strs":true`, strings.Repeat("\x01", 600_000))),
		postTo("/v1/chat/completions", ask(hello+`,"max_tokens":1500,"ignore_eos":true,"logprobs":true,"top_logprobs":20`)),
	} {
		stream := f.share("").Open()
		_, _ = io.WriteString(stream, postOf(ask(`"n":1`)))
		f.answer(stream).body()
		before := settledBytes()
		_, _ = io.WriteString(stream, request)
		reply := f.answer(stream)
		held := settledBytes() - before
		if size := len(reply.body()); held > size*3/4 {
			t.Errorf("%.25s: a reply of %d bytes holds %d", request, size, held)
		}
	}
}

func responseWith(field string, size int) string {
	return `{"model":"fake","input":"Hi","stream":true,"max_output_tokens":2,` + strings.Replace(field, "TEXT", strings.Repeat(`\u0001`, size/6), 1) + `}`
}

func TestARunningResponseKeepsOneCopyOfWhatItEchoes(t *testing.T) {
	const streams = 20
	c := newCluster(t).start(1)
	f := c.front()
	defer c.holdAt(0)()
	request := responseWith(`"metadata":{"a":"TEXT"}`, 96_000)
	before := liveBytes()
	for range streams {
		events := bufio.NewReader(f.do(http.MethodPost, "/v1/responses", strings.NewReader(request)).Body)
		for range 2 * 3 { // the lines of the opening
			_, _ = events.ReadString('\n')
		}
	}
	for began := time.Now(); liveBytes()-before > streams*3*len(request); {
		if time.Since(began) > 15*time.Second { // the streams would fail at 30 s, and free everything
			t.Fatalf("each stream holds %d bytes", (liveBytes()-before)/streams)
		}
	}
}

func TestWhatARequestKeepsCountsAgainstItsKeyUntilItEnds(t *testing.T) {
	t.Parallel()
	const schema = `{"type":"json_schema","json_schema":{"name":"a","schema":{"description":%v}}}`
	long, unique := strings.Repeat("x", 50_000), rand.Text()
	for name, request := range map[string]string{
		"tokens":       postTo(tokenizePath, askf(`"prompt":%v`, long)),
		"prompt":       postOf(askf(`"prompt":%v,"stream":true`, unique+long[:14_000])),
		"fields":       postTo("/v1/chat/completions", askf(hello+`,"stream":true,"response_format":`+schema, long+long+long)),
		"metadata":     postTo("/v1/responses", responseWith(`"metadata":{"a":"TEXT"}`, 60_000)),
		"instructions": postTo("/v1/responses", responseWith(`"instructions":"TEXT"`, 60_000)),
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t).start(1)
			f := c.front(withKeys("greedy", "modest"))
			defer c.holdAt(0)()
			session := f.share("greedy")
			send := func(key, request string) response {
				stream := session.Open()
				_, _ = io.WriteString(stream, from(key, strings.Replace(request, unique, rand.Text(), 1)))
				return f.answer(stream)
			}
			// One request fills the memory, since a slow stage may refuse a second prompt first.
			wantSame(t, send("greedy", request).StatusCode, http.StatusOK)
			least := int64(100_000)
			if name == "prompt" {
				least = 20_000
			}
			charged, _ := f.kept.common.Usage()
			if charged < least {
				t.Fatalf("it counts as %d bytes", charged)
			}
			f.kept.common.Resize(charged * 3 / 2)
			refusal, _ := io.ReadAll(io.LimitReader(send("greedy", request).Body, 100))
			if !strings.Contains(string(refusal), "unread replies") {
				t.Errorf("got %s", refusal)
			}
			wantSame(t, send("modest", postTo(tokenizePath, askf(`"prompt":%v`, long[:10_000]))).StatusCode, http.StatusOK)
			session.Close()
			await(t, "the memory to be given back", func() bool {
				used, _ := f.kept.common.Usage()
				return used == 0
			})
		})
	}
}

func TestAResumeHasMemoryOfItsOwn(t *testing.T) {
	t.Parallel()
	for _, request := range []string{
		ask(everything + `,"logprobs":1`),
		ask(longPrompt() + `,"stream":true,"resumable":true`),
	} {
		f := newCluster(t).start(1).front()
		first := f.post(request)
		first.body()
		await(t, "the prompt to be given back", func() bool {
			used, _ := f.kept.common.Usage()
			return used == 0
		})
		f.kept.common.Resize(0)
		f.logprobs.common.Resize(0)
		f.post(request).wantError(http.StatusTooManyRequests, "overloaded")
		f.post(request, cursorHeader, first.Header.Get(startHeader)).body()
	}
}
