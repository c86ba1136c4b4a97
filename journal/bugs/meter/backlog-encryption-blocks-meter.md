# A meter encrypted its whole backlog before it sent or answered anything

- **Found by** the model that tested the core.
- **Symptom.** After a center outage of 640 intervals of 1 s, `paillier` meters reported nothing for over 15.
- **Cause.** One call encrypted and stored every reading that a sync had confirmed. A week's take 9 to 17 s with `paillier` on a server, plus 672 `fsync` calls.
- **Fix.** The meter encrypts 16, newest first, and then pauses for 1/64 of a tick. The pause starts at the next call, because only that shows how long the batch took. An immediate wakeup would not do: `Client` reads no datagram while a timer is due.
- **Cost.** A week's backlog is ready 0.7 s later.
- **Test.** `TestLongBacklogIsEncryptedInBatches` in `meter` fails without the fix. The run with real processes was not repeated.
