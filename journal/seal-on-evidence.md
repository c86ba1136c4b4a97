# When a relayed total may be sealed without a missing meter

## Problem

A storm total of 1,000 relaying meters took 109 s. For 44 of them the fog had every live report, and was asking 80 dark meters five times each.
