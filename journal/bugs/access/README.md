# Bugs: access and the audit log

| Entry | Bug |
| --- | --- |
| [audit-misses-range-of-read](audit-misses-range-of-read.md) | The audit record of a read lacked its range |
| [audit-misstates-amendment](audit-misstates-amendment.md) | The audit record of an amendment had the wrong start and size |
| [large-rating-file-breaks-audit](large-rating-file-breaks-audit.md) | One large change made the audit log unreadable |
| [leaks-under-default-settings](leaks-under-default-settings.md) | Leaks that the manual left to the operator |
| [removed-operator-keeps-rights](removed-operator-keeps-rights.md) | A removed operator kept all rights |
| [token-create-ignores-write-error](token-create-ignores-write-error.md) | Commands succeeded although their output was lost |
