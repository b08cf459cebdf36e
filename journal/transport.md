# UDP or TCP between nodes

## The problem

`waited_on` needs a receive stamp for each message, and brackets need a transmit stamp to pair it with. TCP gives
delivery and flow control for nothing, but one stamp for each read, and a socket for each peer.

## Both, built

The product has its own reliable streams over one UDP socket. `alternatives/tcp_transport.patch`, for commit
`854a64e`, frames the same datagrams on a connection for each pair, with `TCP_NODELAY`. It still carries our
acknowledgements, which ride in other messages and so cost it little. It has not been tuned.

On 32 cores, over loopback. Mean step in us, the median and range of three runs in turn:

| Workload | UDP | TCP |
| --- | --- | --- |
| corrin, 1,000 sleeping | 32,016 (31,397-33,358) | 33,782 (33,645-35,152) |
| corrin, 16 spinning, 4,000/s | 380 (380-394) | 437 (425-441) |
| back to back, 16 | 80 (76-81) | 112 (100-122) |
| one path of 2,000 links | 41,912 (41,199-46,750) | 49,295 (44,102-58,843) |

`bench.accuracy --trials 170` on 1,000 processes:

| | UDP | TCP |
| --- | --- | --- |
| Median error bound | 3.4 us | 9.9 us |
| Later node first, at 2 us | 100% | 96.9% |
| Later node alone, at 10 us | 100% | 0.6% |

## Choice

UDP: faster on every workload, and three times as sharp. I did not find out why TCP's brackets are wider.

The price is about 400 lines of resending and flow control, no congestion control, and 100 ms to recover the last
datagram of a burst. That timer is long on purpose: an acknowledgement waits 40 ms so that the next step's message
carries it, and one of its own would double the wake-ups. [resending.md](resending.md) says what happens on a lossy network.
