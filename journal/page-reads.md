# Reading pages from the disk

## Problem

In the reference scenario a worker made about 3,300 disk reads per second for 940 requests and replayed writes on cold
keys. Rows of 790 bytes give `parcel_events` a fan-out of 5.5 and eight levels, so most reads were of interior pages.
