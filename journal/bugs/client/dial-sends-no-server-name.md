# Dials sent no server name

**Found by** an independent tester, with a server that selects its certificate by SNI.

**How it showed.** `DialTLS` and gRPC channels failed with `peer is service "shop"`: the server had presented its default certificate.

**Cause.** The client checks the service's name itself, so `ServerName` was left empty. `DialTLS` then sent none, and gRPC and `https://web/` sent the bare label.

**Fix.** `ClientTLSConfig` sets the service's DNS name, and the gRPC resolver sets it on each address, which also serves credentials that are not Septet's.

**Options that lost.** Setting it only in `DialTLS` and the resolver leaves `http.Transport` and `tls.Dial` wrong. The label alone matches no certificate and no `server_name`.

**Cost.** A `tls.Config` has no callback for the name, and the domain is in the genesis. On a first start `ClientTLSConfig` therefore waits for a replica, for at most 5 s.
A URL's host no longer becomes the server name, so a program that dials an alias sets `ServerName`.
An independent tester found a further cost: the `Host` of `https://web/` now differs from the server name. nginx 1.22 with `ssl_verify_client` and a second `server` block answered that, and an
IP address, with 421, where it had answered 200. A `tls.Config` cannot change the header, and one name cannot serve both a proxy that routes by SNI and such a server. The example and the changelog
therefore use the full name in the URL, which works with both.

**Tests.** `TestEveryDialSendsTheServerName` in `client`, and `TestChannelSendsTheServerName` in `client/grpcresolver`.
