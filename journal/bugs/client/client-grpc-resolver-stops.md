# A gRPC channel stayed broken after one overload

**Found by** an independent tester of the Go client.

**How it showed.** A channel was created while the client was at its limit of watches. 45 s after the others had ended, every RPC still failed.

**Cause.** The resolver called `Watch` once.

**Fix.** It restarts the watch about once a second, until it or the client is closed. The refusal is local, so the delay does not grow. `Watch` and `Resolve`
returned only `context.Canceled` after `Close`; their errors now match `ErrClosed` too, which the resolver needs in order to stop.

**Cost.** None.

**Test.** `TestResolverRestartsAfterAnOverload` in `client/grpcresolver`.
