package protocol

// PagedRepliesVersion is the first state version whose programs accept a long reply in parts. A client announces
// its version in the handshake, so it gets such replies before the cluster's version is raised.
const PagedRepliesVersion = 5

// RequireWholeReply marks a call that a server has received from a program before PagedRepliesVersion.
func RequireWholeReply(call Message) {
	switch call := call.(type) {
	case *GetRevocationList:
		call.Query.NeedsWholeReply = true
	case *Sync:
		call.NeedsWholeReply = true
	}
}
