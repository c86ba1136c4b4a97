# A moved meter exited because of its first route file

- **Found by** the model that tested rosters.
- **How it showed:** "signature is not valid for this deployment", at every start.
- **Cause:** the file counted as newer than a forwarded route, and its key was revoked.
- **Fix:** a meter with a stored route ignores a file under a revoked key. Any other invalid file is still an error.
- **Cost:** it needs the new firmware.
- **Test:** `TestReturningMeterIgnoresRoutesUnderARevokedKey` in `meter`.
