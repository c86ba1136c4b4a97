# A rating's year of two digits was silently taken as future

- **Found by** a model that tested the ratings file.
- **Symptom.** A rating from `24.12.68` began in 2068, so the feeder was `unrated` and its overload raised no alert.
- **Cause.** Go reads the years 00 to 68 in this century. A rating is the only date that can be decades old and also in the future.
- **Fix.** A year of two digits that would be more than five years ahead is refused, with both meanings. Refusing every future one would reject next year's rating as a spreadsheet saves it.
- **Cost.** Such a file needs four digits.
- **Test.** `TestAmbiguousRatingIsRefusedWithItsCause` in `internal/operator/inventory`.
