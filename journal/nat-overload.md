# Overload behind a NAT

## Problem

700 meters on one border router of 150 kbit/s need twice the time that the deadline leaves. With intervals of 5 minutes such a mesh published nothing, ever.
A timeline showed why. The mesh recovers only after 30 s without new frames, and the meters' independent backoffs never gave it those: the collapse lasted 330 s.

## Design

Meters and leader compute one timetable of [retry runs](../docs/protocol.md#retry-runs) from the close, with common pauses. An ack says when the link is overloaded, and then carries the earlier outcomes.
