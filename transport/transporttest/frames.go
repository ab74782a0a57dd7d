package transporttest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"time"

	"fernhollow.example/baton/transport"
)

// noise returns frames of the given sizes, with contents that depend on seed.
func noise(seed byte, sizes ...int) [][]byte {
	source := rand.NewChaCha8([32]byte{seed})
	frames := make([][]byte, len(sizes))
	for i, size := range sizes {
		frames[i] = make([]byte, size)
		_, _ = source.Read(frames[i])
	}
	return frames
}

// mixedSizes returns sizes that are spread evenly over the powers of two up to limit.
func mixedSizes(count, limit int) []int {
	random := rand.New(rand.NewPCG(1, 2))
	sizes := make([]int, count)
	for i := range sizes {
		sizes[i] = random.IntN(limit) >> random.IntN(16)
	}
	return sizes
}

func sendEach(c transport.Conn, frames [][]byte) error {
	for _, frame := range frames {
		if err := c.Send(frame); err != nil {
			return err
		}
	}
	return nil
}

func receiveAll(c transport.Conn, frames [][]byte) error {
	for i, want := range frames {
		got, err := c.Receive()
		if err != nil {
			return fmt.Errorf("frame %d: %w", i, err)
		}
		if !bytes.Equal(got, want) {
			return fmt.Errorf("frame %d: the %d bytes received are not the %d sent", i, len(got), len(want))
		}
	}
	return nil
}

func receiveUntilError(c transport.Conn) error {
	for {
		if _, err := c.Receive(); err != nil {
			return err
		}
	}
}

// carry sends frames in one call, and checks that they arrive.
func (r rig) carry(from, to transport.Conn, frames [][]byte) {
	r.Helper()
	r.do("send", func() error { return from.Send(frames...) })
	r.do("receive", func() error { return receiveAll(to, frames) })
}

func framesOfEverySize(r rig) {
	a, b := r.connect(r.listen())
	for size := 1; size < transport.MaxFrame; size *= 2 {
		r.carry(a, b, noise(1, size-1, size, size+1, 0))
	}
	r.carry(b, a, noise(2, transport.MaxFrame, 1, transport.MaxFrame))
}

func bothEndsSendAtOnce(r rig) {
	a, b := r.connect(r.listen())
	sizes := mixedSizes(1000, 256<<10)
	there, back := noise(1, sizes...), noise(2, sizes...)
	for _, done := range []<-chan error{
		start(func() error { return sendEach(a, there) }),
		start(func() error { return sendEach(b, back) }),
		start(func() error { return receiveAll(a, back) }),
		start(func() error { return receiveAll(b, there) }),
	} {
		r.must("exchange", r.await("exchange", done))
	}
}

func oneSendTakesManyFrames(r rig) {
	a, b := r.connect(r.listen())
	r.carry(a, b, nil)
	r.carry(a, b, noise(1, mixedSizes(10_000, 512)...))
}

func sendNeitherWaitsNorKeeps(r rig) {
	a, b := r.connect(r.listen())
	frames := noise(1, mixedSizes(512, 1<<20)...) // more than any socket buffers
	r.do("send to a peer that is not reading", func() error {
		var reused []byte
		for _, frame := range frames {
			reused = append(reused[:0], frame...)
			if err := a.Send(reused); err != nil {
				return err
			}
			clear(reused)
		}
		return nil
	})
	r.do("receive", func() error { return receiveAll(b, frames) })
}

func frameStaysValid(r rig) {
	l := r.listen()
	a, b := r.connect(l)
	want := noise(1, 1000)[0]
	r.must("send", a.Send(want))
	var got []byte
	r.do("receive", func() (err error) {
		got, err = b.Receive()
		return err
	})
	r.must("send more", a.Send(noise(2, 1000, 100_000)...))
	c, d := r.connect(l)
	r.carry(c, d, noise(3, 1000))
	r.must("close", b.Close())
	time.Sleep(quiet)
	if !bytes.Equal(got, want) {
		r.Fatal("the frame changed with no call to Receive")
	}
}

func oversizedFrameIsRefused(r rig) {
	a, _ := r.connect(r.listen())
	r.mustFail("send over MaxFrame", func() error { return a.Send(make([]byte, transport.MaxFrame+1)) })
}

func fullQueueBreaks(r rig) {
	const buffersOnTheWay = 128 << 20
	a, b := r.connect(r.listen())
	frame, sent := make([]byte, 1<<20), 0
	r.mustFail("send past MaxQueued", func() error {
		for ; sent < transport.MaxQueued+buffersOnTheWay; sent += len(frame) {
			if err := a.Send(frame); err != nil {
				return err
			}
		}
		return nil
	})
	if sent < transport.MaxQueued-transport.MaxFrame {
		r.Errorf("the connection broke after only %d bytes", sent)
	}
	r.mustFail("send after the break", func() error { return a.Send([]byte{1}) })
	r.mustFail("receive at the sender", func() error { return receiveUntilError(a) })
	r.mustFail("receive at the peer", func() error { return receiveUntilError(b) })
}
