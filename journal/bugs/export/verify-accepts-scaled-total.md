# `verify` accepted totals that other programs read 1,000 times too small

- **Found by** the sixth model that tested the clients.
- **Symptom.** A CSV export passed with `14.033` for 14033, once one other total was written `"24442,0"`.
- **Cause.** That one cell made the comma the decimal mark of the whole column.
- **Fix.** A whole number is refused if its mark could be a thousands separator or a decimal mark, whatever the other cells are, except for a decimal point in a comma-separated file.
  The first version still took `"600,000"` for 600, as the model that tested it found.
- **Cost.** A true export that was saved with such marks is always refused, with a message that names the cell. It used to pass if another cell settled the mark.
- **Test.** `TestParseIntegerRefusesAnAmbiguousMark`, which fails without the fix, and `scenarios/finds/verify-accepts-scaled-total.py`.
