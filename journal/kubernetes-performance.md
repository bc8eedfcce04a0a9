# The Kubernetes controller's memory and latency

**Problem.** The targets were 50 ms at p99 above Septet's own latency, 500 pod certificates a second, and 300 MB for 50,000 pods. An informer holds complete objects, and a
typical pod takes several kilobytes, so controller-runtime's default cache was never an option.

## Memory

| Step | Leader's peak | Note |
|---|---|---|
| Objects of our own types in the cache, interned labels, `GOGC` 50 | 308 MB at 50,000 pods; 140 MB at 15,000 | on an overloaded machine, with a backlog of requests in the first case |
| One copy of each endpoint, no namespace index for requests, `GOGC` 40 | 263 to 268 MB; 127 MB | the three were not measured apart |

A transform that keeps `corev1.Pod` would keep over a kilobyte of empty fields, so the transform returns another type, and the code has its own store instead of controller-runtime's cache.
A transform does not help while an informer lists: without streaming lists it first decodes every object. The list function therefore pages and compacts by itself, and the successor in `TestLoad`
takes that path: 245 to 249 MB.

The heap profile at 15,000 pods had 56 MB live: pods 9, endpoints 7.5 in three copies, keys of the stores 4, answered requests 3, and 4.5 in the signed heads that the reconciler's records keep.
The heads stay, since a recovery needs them for a call with an unknown outcome. A memory limit in place of `GOGC` would make a cluster of 100,000 pods spend its time collecting.

## Latency and throughput

`TestLoad` measures from the watch event of a request to that of its answer, and subtracts the p99 of direct requests that another host sends meanwhile. So the figure includes the API
server's status write and its watch. Each latency is p50/p99 in milliseconds, for 12,500 requests.

| Offered | Run | Answered | From the scheduled creation | From the creation | Septet alone |
|---|---|---|---|---|---|
| 500 | 1 | 499, 499 | 34/64, 33/68 | 29/57, 28/62 | 12/21, 12/22 |
| 500 | 2 | 499, 499 | 63/355, 74/261 | 54/322, 65/238 | 20/90, 23/77 |
| 1,000 | 1 | 996 | 55/135 | 48/120 | 12/22 |
| 1,000 | 2 | 785 | 3,741/6,039 | 155/1,032 | 23/54 |
| 2,000 | 1 | 931 | 7,227/7,948 | 1,179/4,073 | 11/35 |
| 2,000 | 2 | 788 | 9,541/11,590 | 3,160/7,939 | 23/75 |

The first run meets the 50 ms and the second misses it. The machine's virtual processors waited 753 s for their host over both runs, and Septet's own p99 was four times as high in the second, so
contention is the likely cause; that was not shown, and there was no third run. At the limit, most of the wait precedes the creation, so it is the API server's.

Three later runs with 12,000 pods added 32 and 30, 27 and 32, and 22 and 24 ms, with no change to the signer. Their processors waited 33, 13 and 3 s for the host, in about 70 s each, which fits
that cause. The 50,000 pods were not repeated. An earlier attempt, with a prebuilt test binary and another `PATH`, failed during its setup in all three runs, for a cause that was not found.

Three runs with 50,000 pods and the [controller's own stores](bugs/endpoints/kubernetes-removal-after-an-outage.md) added 40, 44 and 51 ms at 500 a second, and 128, 167 and 154 ms at 1,000. Their processors waited about 100, 280 and 180 s
for the host. The leader peaked at 242 to 244 MB, and at 294 to 302 MB once a restart of the API server had made it list again. A second list now reuses each stored object whose version is the same. In one pair of runs with 15,000 pods on an overloaded machine, the restart then added 13 MB instead of 22. It was not measured at 50,000 pods.

A request costs the controller 2.3 to 3.2 ms of processor time. At 400 a second that was 19% garbage collection, 17% decoding the watch's JSON and 12% verifying the receipt, whose head few
requests share at such rates. Protobuf for `v1` would save most of the second, at the price of a second code path that CI cannot run. It was not tried.
