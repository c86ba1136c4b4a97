# Meters got their own failed replicas as rendezvous nodes

- **Found by** the model that checked a record of clients' requests.
- **How it showed:** after a repair and a return, the same three nodes failed again, and 3 to 6 of 20 meters never found the substitutes.
- **Cause:** the list excluded only the current replicas, and a meter replaced it up to a day after a new route. In that time its route and its list could name the same three nodes. The same held after a full move, because the center prefers rendezvous nodes as substitutes.
- **Fix:** the meter keeps the two distinct. When listed nodes join its route, it lists those that have left, and fetches a new list three intervals later if the link has room. For earlier firmware, the center ranks absent home replicas last, and lists substitutes before them.
- **Considered:** changing only the center. With six nodes no list is right both before and after the return, and the meter knows of the return first.
- **Cost:** one flash write and one earlier download after such a move.
- **Test:** `TestMeshOutlastsTheSecondLossOfItsHomeReplicas`, `TestMeshOutlastsTheLossOfItsSubstitutes` and `TestMeshFindsItsSubstitutesAfterRandomChanges` in `simtest`.
