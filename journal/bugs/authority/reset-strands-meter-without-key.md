# A reset stranded a meter whose slot had no key

- **Found by** the model that tested rosters.
- **How it showed:** "no key of the meter opens the grant", for the whole epoch.
- **Cause:** the reset reused the forged epoch's number, so the meter took its empty slot for a key that a restore had lost, and uploaded the forged epoch's key. It then erased that key.
- **Fix:** a manifest entry of a higher rank is verified first.
- **Cost:** it needs the new firmware.
- **Test:** `TestKeylessSlotOfAResetTakesNoKeyOfTheForgedEpoch` in `meter`.
