# `verify` accepted totals that other programs read 1,000 times too small

- **Found by** the sixth model that tested the clients.
- **Symptom.** A CSV export passed with `14.033` for 14033, once one other total was written `"24442,0"`.
- **Cause.** That one cell made the comma the decimal mark of the whole column.
- **Fix.** A whole number is refused if its only thousands separator could be a decimal mark, whatever the other cells are.
- **Cost.** A true export that was saved with such separators is always refused, with a message that names them. It used to pass if a total had two.
- **Test.** `TestParseIntegerRefusesAThousandsSeparatorThatCouldBeADecimalMark`, which fails without the fix, and `scenarios/finds/verify-accepts-scaled-total.py`.
