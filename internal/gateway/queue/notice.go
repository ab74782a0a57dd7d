package queue

import "context"

type noticeKey struct{}

// WithNotice returns a context for a request whose server wants to know when it joins a line.
func WithNotice(ctx context.Context, joined func()) context.Context {
	return context.WithValue(ctx, noticeKey{}, joined)
}

// Notify calls the function of [WithNotice], if there is one.
func Notify(ctx context.Context) {
	if joined, ok := ctx.Value(noticeKey{}).(func()); ok {
		joined()
	}
}
