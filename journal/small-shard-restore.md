# Restoring thousands of small shards

On 400 workers, a rack's 6,400 placements took 16 to 47 s to restore, against a limit of about 3 s.
