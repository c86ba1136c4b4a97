# Behind a NAT, one failed decryption kept healthy meters out of later totals

- **Found by** the models that tested the fog and the guards.
- **Symptom:** After one corrupt report or wrong share, later totals lacked up to 50 of 500 healthy meters.
- **Cause:** A request to a meter without a binding was not sent, and counted as ignored. A pass for an early report found too few holders,
  and the seal waited only for that pass. Nothing told a suspect to poll.
- **Fix:** Only sent requests can be ignored. A pass takes reachable meters, and waits for a threshold of holders. The seal waits for a verdict or an
  ignored pass. Acks tell suspects and holders to poll. A publication clears the suspects of its failure, and each meter has its own probation.
- **Cost:** a poll every 20 s from each suspect and holder while a test is due. A suspect that becomes unreachable after its report delays the seal to its last moment.
- **Wrong guess:** the wait for holders first applied without a NAT too, where it stopped the tests of an epoch whose holders had no address yet.
- **Test:** `TestCorruptReportBehindANATCostsNoHealthyMeter`, `TestWrongResponseBehindANATCostsNoHealthyMeter`
