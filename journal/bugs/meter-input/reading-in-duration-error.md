# A reading in the wrong field appeared in an event

- **Found by** the second model that tested the clients.
- **Symptom.** The line `TIME,900,412,0` gave "duration is 6m52s", which is the reading. A file with unquoted decimal commas gave `meter is "412"`.
- **Cause.** Errors omitted only the value of an energy field.
- **Fix.** Errors about a duration, an outage or a second meter name the field, the row and the permitted range, but not the value.
- **Cost.** Whoever debugs a source must look up the line.
- **Test.** `TestRefusalDoesNotDependOnTheRefusedValue` in `meter`, and `TestMisplacedReadingIsInNoError` in `internal/operator/meterinput`. Both fail without the fix.
  `TestReadFileNamesTheInvalidRow` expects the new texts.
