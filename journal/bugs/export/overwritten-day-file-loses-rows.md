# A day file that was put back over a newer one lost the newer one's rows

- **Found by** a model that read the export's code.
- **Symptom.** A day file was moved away, late totals created it again, and the first was put back. The export never fetched the late rows again, and gave no warning.
- **Cause.** Only a file below its recorded size counted as lacking rows. A longer one replaced the index, and one of equal size was not read.
- **Fix.** The export reads the feed again if the index has a row that is neither in the file nor recorded as moved. Each start reads a file that has got rows since a move.
- **Cost.** That read. If the newer file was moved away during the same stop, its rows are exported twice, because the directory is the same in both cases.
- **Test.** `TestContinuousExportRefillsAnOverwrittenFile` in `internal/center/api/export`.
