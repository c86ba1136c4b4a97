# One forged manifest silenced a meter for several intervals

- **Found by** the model that tested the meter's fixes, from the code.
- **How it showed:** in process, a manifest gave 4294967295 as the first interval of two epochs. On a busy link, the meter raised `not_enrolled`, and reported again only after five intervals.
- **Cause:** that `servedFrom` equals `noEnd`, so `isBeforeEnrollment` started no sync. Each reading still asked for a confirmation, but a request from the fog usually cancelled that before the manifest.
- **Fix:** `servedFrom` ends no open enrollment.
- **Test:** `TestMeterRecoversFromAManifestWithAFalseFirstInterval` in `meter` fails without the fix.
