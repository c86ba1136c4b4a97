# Finding a meter at a new address

## Problem

The fog requests what it lacks at a stored address, and any datagram may be a replay from somewhere else. So a poll from a new address got an echo, and only
the echo's answer moved the address: four datagrams, of which the echo waited for a full window. The source was kept in the leader's memory until then, and a failover lost it.

## Choice

An announcement is an unasked answer with the meter's time. The fog keeps that time as the version of the replicated address, so one datagram moves it, and no replica accepts it twice.
