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
it reads before a token can be checked. So CivetWeb won that round.

Both give each connection a thread, which is the wrong shape for a shared machine: 200 idle connections
took all 128, and a request then waited 30 s. More threads only raise the number that it takes. The server
is now on Boost.Beast, still behind one file, src/serve/http.cpp. One thread waits for all clients, and a
worker gets only a whole request. At 512 waiting clients the one that has waited longest is closed, so
there is no count of idle connections that fills it, even under a limit of 1,024 open files. The test opens
3,000, and 1,000 that ask for the page's script and never read it. Beast is only headers, so the program
needs one shared library less. libmicrohttpd has the same shape, but Debian's links GnuTLS; it was not built.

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

## Who needs the token

Loopback is open to every user of a login node, so the first default let them all read a store of mode 700.

| Option | Why not |
| --- | --- |
| Always demand a token | It breaks every script that follows the manual, and a link on a browser's command line shows in `ps`. |
| A Unix socket, with the store's permissions | Browsers cannot open one. |
| Serve each user who could read the store | That cannot be judged from outside for ACLs, network file systems or a key file. |
| Ask the kernel who owns the connection's other end (chosen) | |

The owner is served as before, also through `ssh -L`, whose connections the user's own sshd process makes.
Everyone else needs the token. That includes root, since a proxy that runs as root connects for anybody.
Three answers of the kernel look like an owner and are not: a listener on the same port, which it gives when
no connection matches; a closed socket, which reads as root's; and the one id that stands for all unmapped
users inside a user namespace. If the kernel gives no answer, the token is needed.

## Where the token goes

A cookie would keep the token out of the address. But cookies ignore the port, so any other user's
web server on the same login node would be sent it. It stays in the link, which also makes every
view's address one that a colleague can open. Responses forbid referrers, and the page links to no
other site.

## A report that shares the page

The report is the page with its answers inside, each under its route. Only the function that asks the server knows the
difference, besides hiding the buttons that need one. Putting the records in and querying them in the browser would allow
zooming, but means a second query code in TypeScript; it was not built.

A step of ROMS has a chain of about 260 links that repeat a few long names, so each answer is deflated by itself, and the
page inflates only those that it shows. That also makes the size known as steps are added, worst first, and base64 keeps
users' names from ending the script element. ROMS's report is 2.6 MB.

## Imbalance or noise

The first breakdown took the causes' excess as noise, and `profile`'s imbalance beside it. A node with 2 ms more work in each
of 200 steps is also a cause in each, so its 400 ms counted twice, and work came out as 1,219 ms where 1,600 was injected.

| Rule | Work, ms |
| --- | --- |
| Both in full | 1,219 |
| Causes count as imbalance as far as the op is a cause in most steps, without its worst delay | 1,651 |
| The peers' mean leaves out their causes too | 1,640 |
| The rest of the imbalance is never negative (chosen) | within 2% of 1,600 |

Columns were to be cut where the stored windows end, which would make them exact. But windows grow to half of the time so
far in a large run, so the second half of a night would be one or two columns. They are cut by steps instead. Time and causes
are then exact, and the rest is in the window's proportions. On a loaded machine ROMS's columns summed to 22% noise where its
pauses alone were 25%, so the totals above the chart come from the whole range and not from the columns.
