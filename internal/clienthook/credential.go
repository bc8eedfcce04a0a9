package clienthook

// IsRenewalPending reports whether a *client.Identity is due to replace a *client.Credential, which may be nil, or has replaced it.
var IsRenewalPending func(identity, credential any) bool
