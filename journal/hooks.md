# Hooks that cannot deadlock a gateway

Hooks and `Stream.Notify` ran under the gateway's lock. One that called the gateway, or blocked, stopped it for good.

Running them on the same goroutine after the lock is released would allow calls, but a hook that blocked would still stop a link's reader. So they run on another goroutine. There are three kinds of caller, with different needs:

- **Hooks** may be late. Calls gather under the lock and are made 10 ms later, so a token costs an append and wakes nothing.
- **Notify** is used to record when a token was accepted, so it must run before the gateway acts on that token. At the end of an event the gateway starts the calls and waits for them, for at most 1 ms. A function that calls the gateway therefore costs that millisecond. One that blocks costs it once.
- **The HTTP server** needs only to know which stream has news. `Announce` sends a value on a channel and runs no code of the caller's, so it needs no wait.

At 20 tokens a second a stream, the gateway made 0.26 context switches a token both before and after.
