# `explain` named one holder too few

- **Found by** the model that tested answers and exports.
- **Symptom.** It said "9 of the 12 holders must answer" while 9 had, and the total stayed pending.
- **Cause.** It printed the threshold. A recovery needs one more if there is a spare holder, and asks only enrolled ones.
- **Fix.** Both use `roster.CountRequiredAnswers`.
- **Cost.** None.
- **Test.** `TestExplainNamesEveryHolderThatARecoveryNeeds`.
