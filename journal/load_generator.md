# Load generator

## Problem

The main figure is a count of slow requests during a rack loss, split by affected and unaffected
shards, and it counts only if every answer is right. pgbench checks no answers, and each of its
clients blocks on one request, so one stalled shard soon stops them all.

## Decisions

**Stalled shards wait in the client.** PostgreSQL's protocol answers in order. Pipelining behind any
request charges a stall to other shards. Pipelining behind a request of the same shard avoids that,
but the backlog then drains through one session. So requests for a shard's reads, or its writes,
are held while that flow has not answered for 10 ms, and released onto idle connections afterwards.
The first version had only that threshold and 256 connections. Arithmetic showed it to be wrong: at
100,000 operations/s with two thirds of the shards stalled, 10 ms of requests need 667 connections.
The threshold now drops to 1 ms once half the connections are busy, and the default is 1,024. These
options were reasoned about, not measured against each other. Releasing onto idle connections only
was wrong too: see `rack-loss.md`.

**Event ids rise per parcel.** With the random ids of the pgbench script, checking "the ten highest"
needs a sorted set per parcel. With rising ids it is a walk down an array. An insert then goes to
the end of its parcel's key range instead of into it, on every server alike.

**A client of our own.** Debian's static libpq needs GSSAPI and LDAP libraries, which would end the
self-contained binary.

**Every request is kept** (16 bytes), because which shards were affected is known only afterwards.

## Measurements

Against PostgreSQL 15 (fsync off, 50,000 parcels, 16 connections, pipeline 8, 4 threads, a busy
32-core VM, one run), 297,638 checked operations cost the generator 2.54 s of CPU, start-up and
verification included: 8.5 us each. At that cost 360,000 operations/s need 3.1 cores. That rate has
not been run.

`tests/cluster/test_bench.py` shows that the checker can fail: it deletes rows and changes counters
on a real PostgreSQL in the middle of a run.
