# Undamaged placements become faulty in the simulator (open)

**Found by:** the simulator.

**How it shows.** At 64b3a8f, 26 of the 15,000 seeds from 1200000 fail: 24 with `placement fault without damage`, such as
1200217; 1212127 with `no progress`; and 1213380 with `lock outlives its coordinator`. At 8a5854a, none of 30,000 failed.

**Cause.** Not established. In one seed of a later build, a migration's step divided by zero after `accept_data_loss` of an old
disk. A guess: 64b3a8f makes idle shards migrate at once.

**Test.** Only those seeds.
