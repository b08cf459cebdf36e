# The viewer's server

The viewer must show 864,000 generations within a second, answer twelve readers in 10 ms, stay
under 256 MB, and be safe to leave running on a shared machine. The figures here were taken on a
32-core machine that was busy with other work, so they only compare options. The quiet ones are in
docs/benchmarks.md.

## Who reduces the night to a picture

| Option | Sent for the first picture | Time |
| --- | --- | --- |
| Send every generation (the CSV), and zoom in the browser | 147 MB | 2.4 s, before any parsing |
| Ask the server for at most 600 buckets at each zoom | 108 KB | 12 ms |

Buckets won. Each carries its slowest generation with that one's cause, so no spike is hidden and a
click can go straight to it. With so few marks, SVG is fast enough, and it takes its light and dark
colours from the style sheet, which a canvas would not.

## Which HTTP library

cpp-httplib is the usual choice and has the nicer interface. We served the same 108 KB overview from
Debian's 0.11.4 (alternatives/httplib_viewer.cpp) and from CivetWeb 1.15, with 128 threads each.
httplib sent saved bytes, while the CivetWeb figures include the query.

| | cpp-httplib | CivetWeb |
| --- | --- | --- |
| One request, with a browser's `Accept-Encoding` | 232 ms (0.5 ms without it) | 12 ms |
| 72 connections at once, ten times: requests over 1 s | 18 of 720 | 0 of 720 |
| A request with 20 MB of headers | kept in memory: 32 MB more | refused at 16 KB |
| A second server on the same port | starts without an error | refused |

httplib compresses with Brotli whenever a browser offers it, and its backlog of 5 is compiled into
Debian's library. Three of the four could be worked around, but nothing bounds its headers, which
it reads before a token can be checked. So we use CivetWeb, behind one file, src/serve/http.cpp.

## What we got wrong

**Memory.** One reader left the server at 52 MB on a store of 8.6 million generations, and we
took the target as met. Then we asked for the largest answers allowed, on 72 connections. Only
twelve queries run at once, but glibc gives each thread a heap, and each heap kept the room of the
largest answer that it had ever built.

| | Peak | Time for 120 requests |
| --- | --- | --- |
| Rankings of 10,000 rows | 1,345 MB | 15 s |
| The same with 4 heaps | 306 MB | 43 s |
| Rankings of 1,000 rows | 327 MB | 1.8 s |
| The same with a fixed threshold for `mmap` | 242 MB | 3.4 s |
| The same with 12 heaps | 113 MB | 2.4 s |
| The same with 24 heaps (chosen) | 141 MB | 1.5 s |

That crowd is now part of the benchmark's memory figure.

**What to cache.** We expected to need a cache of records. But most of a request went on finding
the run and the barrier by name, which reads the catalogue three times. With 100 runs in the store,
keeping only that result, for a second, took twelve readers from 2,100-3,000 to 5,400-7,300 requests
a second, and p99 from 8-10 ms to 4-5 ms. Records are not cached, so a cold key costs what a hot one
does.

**Screenshots were not enough.** Every view looked right when opened by its link. The first test
that clicked from one view to another crashed the page: Chromium's `scrollTo` now returns a
promise, which React took for a clean-up function. The browser tests fail on any error in the console.

## Where the token goes

A cookie would keep the token out of the address. But cookies ignore the port, so any other user's
web server on the same login node would be sent it. It stays in the link, which also makes every
view's address one that a colleague can open. Responses forbid referrers, and the page links to no
other site.
