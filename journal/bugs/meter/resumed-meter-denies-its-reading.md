# A meter that resumed from a pause said that it had no reading, and was left out

- **Found by** the model that reran the scripts: two paused meters resumed together, and a total was sealed without one of them in 2 of 4 runs.
- **Cause:** the report requests of the pause wait in the socket, and its lines in the pipe. The meter answered the requests first. Two answers without a report let the fog seal as soon as the other meter's report met the floor.
- **Fix:** after a wake-up that is over a second late, `Client` handles no datagram until its source has recorded nothing for 100 ms, or for at most 2 s.
- **Cost:** that delay, after a pause only.
- **Test:** `TestDatagramsWaitForTheReadingsOfAPause` in `meter`.
